//! A table that is read whole, as a leaf of a plan. To the rest of the engine its rows are constants.

use std::fmt;
use std::sync::Arc;

use arrow::datatypes::{FieldRef, Schema, SchemaRef};
use async_trait::async_trait;
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::{TableReference, plan_err};
use datafusion::datasource::{TableType, provider_as_source, source_as_provider};
use datafusion::error::Result;
use datafusion::logical_expr::{Expr, LogicalPlan, TableScan};
use datafusion::physical_plan::ExecutionPlan;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use parking_lot::Mutex;
use parquet::file::metadata::RowGroupMetaData;
use rebundle_columnar::{Error, Io, Prune, Route, Scan, ScanOptions, little_endian_columns};
use rebundle_model::Problem;
use rebundle_model::table::{SourceFile, TablePin, WholeInput};
use rebundle_sql::any_node;

use super::witness::fingerprint;
use crate::sql::Pushdown;
use crate::task::Stores;
use crate::{Fault, Input};

const SCAN_BYTES: usize = 32 << 20;

#[derive(Clone)]
pub struct WholeTable {
    pub version: Arc<Version>,
    /// Without one, all rows are read.
    pub subset: Option<Subset>,
}

#[derive(Clone, Default)]
pub struct Subset {
    /// Their places among all.
    pub files: Arc<[usize]>,
    pub rows: Pushdown,
}

pub struct Version {
    pub pin: TablePin,
    /// Stands for its columns and files.
    pub fingerprint: u128,
    schema: SchemaRef,
    /// Each with whether the cluster collects it.
    files: Vec<(rebundle_columnar::Input, bool)>,
    io: Io,
    /// A file has gone, of those that go when their version has been replaced.
    pub is_collected: Mutex<bool>,
}

impl WholeTable {
    pub fn new(WholeInput { pin, files }: &WholeInput, stores: &Stores) -> Result<Self, Problem> {
        let open = files.iter().map(|file| {
            let store = stores.bucket(&file.bucket)?;
            Ok((rebundle_columnar::Input { store, file: file.clone() }, stores.collects(file)))
        });
        let version = Version {
            pin: pin.clone(),
            fingerprint: fingerprint(&(&pin.columns, files)),
            schema: rebundle_columnar::scan_schema(&pin.columns)?,
            files: open.collect::<Result<_, Problem>>()?,
            io: stores.io.clone(),
            is_collected: Mutex::default(),
        };
        Ok(Self { version: Arc::new(version), subset: None })
    }

    pub fn of(node: &LogicalPlan) -> Option<Self> {
        let LogicalPlan::TableScan(scan) = node else { return None };
        source_as_provider(&scan.source).ok()?.downcast_ref::<Self>().cloned()
    }

    /// One for each scan.
    pub fn all_in(plan: &LogicalPlan) -> Vec<Self> {
        let mut all = Vec::new();
        any_node(plan, |node| {
            all.extend(Self::of(node));
            false
        });
        all
    }

    /// Scans compare equal by name, so one that reads other rows needs another.
    pub fn in_place_of(self, scan: &TableScan) -> LogicalPlan {
        let table_name = TableReference::bare(format!("{} (whole)", self.version.pin.name));
        let source = provider_as_source(Arc::new(self));
        LogicalPlan::TableScan(TableScan { table_name, source, ..scan.clone() })
    }

    pub fn files(&self) -> impl Iterator<Item = &SourceFile> {
        self.version.files.iter().map(|(it, _)| &it.file)
    }

    pub fn file(&self, at: usize) -> &SourceFile {
        &self.version.files[at].0.file
    }

    /// In the files that are read.
    pub fn rows(&self) -> u64 {
        self.read().into_iter().map(|at| self.file(at).rows).sum()
    }

    fn read(&self) -> Vec<usize> {
        let all = || (0..self.version.files.len()).collect();
        self.subset.as_ref().map_or_else(all, |it| it.files.to_vec())
    }

    /// Those of one file, unless their bounds may be of reversed values. It reads only the footer.
    pub async fn visit_groups(
        &self,
        file: usize,
        visit: impl Fn(&RowGroupMetaData) + Send + Sync + 'static,
    ) -> Result<(), Fault> {
        let Version { pin, schema, files, io, .. } = &*self.version;
        if !little_endian_columns(&pin.columns).is_empty() {
            return Ok(());
        }
        let prune: Prune = Arc::new(move |group| {
            visit(group);
            true
        });
        let options = ScanOptions {
            prune: Some(prune),
            io: io.clone(),
            ..ScanOptions::new(Arc::clone(schema))
        };
        let batches = Scan::start(vec![files[file].0.clone()], options).into_stream();
        Ok(batches.map_ok(drop).try_collect().await?)
    }

    /// The route's rows, within any subset.
    pub fn input(&self, route: crate::Route) -> Input {
        let crate::Route { schema, pushdown, .. } = route;
        let is_read = |it: &&FieldRef| schema.fields().find(it.name()).is_some();
        let planned = self.version.schema.fields().iter().filter(is_read).cloned().collect_vec();
        let all = [pushdown].into_iter().chain(self.subset.clone().map(|it| it.rows));
        let (predicates, skips): (Vec<_>, Vec<_>) = all.map(|it| (it.predicates, it.prune)).unzip();
        let skips = skips.into_iter().flatten().collect_vec();
        let prune: Prune = Arc::new(move |group| skips.iter().any(|skip| skip(group)));
        let options = ScanOptions {
            undecided: rebundle_columnar::undecided_columns(&self.version.pin.columns),
            little_endian: little_endian_columns(&self.version.pin.columns),
            prune: Some(prune),
            routes: vec![Route { schema, predicates: predicates.concat() }],
            memory: SCAN_BYTES,
            io: self.version.io.clone(),
            ..ScanOptions::new(Arc::new(Schema::new(planned)))
        };
        let table = self.clone();
        Input::new(move || {
            let (version, read, options) =
                (Arc::clone(&table.version), table.read(), options.clone());
            // A plan opens all of its scans at once, but seldom reads many at once.
            let start = async move {
                let files = read.into_iter().map(|at| version.files[at].0.clone()).collect();
                let batches = Scan::start(files, options).into_stream().map_ok(|it| it.batch);
                batches.map_err(move |error| version.fault(error))
            };
            stream::once(start).flatten().boxed()
        })
    }
}

impl Version {
    fn fault(&self, error: Error) -> Fault {
        if let Error::Changed { key, .. } = &error {
            *self.is_collected.lock() |=
                self.files.iter().any(|(it, is_ours)| *is_ours && it.file.key == *key);
        }
        error.into()
    }
}

impl fmt::Debug for WholeTable {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}", self.version.pin.name)
    }
}

#[async_trait]
impl TableProvider for WholeTable {
    fn schema(&self) -> SchemaRef {
        Arc::clone(&self.version.schema)
    }

    fn table_type(&self) -> TableType {
        TableType::Base
    }

    /// A plan that runs has had these replaced, by probes or by inputs.
    async fn scan(
        &self,
        _session: &dyn Session,
        _projection: Option<&[usize]>,
        _filters: &[Expr],
        _limit: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        plan_err!("`{self:?}` is read anew for each bundle")
    }
}
