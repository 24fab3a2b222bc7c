//! The tables that a Python function sees whole. Its process maps their rows, and asks the slot to
//! find keys in them, so that no process builds an index of its own.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::iter::zip;
use std::path::PathBuf;
use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch, UInt32Array};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use futures::{StreamExt, TryStreamExt, future, stream};
use itertools::Itertools;
use rebundle_model::Problem;
use tokio::sync::Mutex;

use crate::Fault;
use crate::batches::assemble;
use crate::lookup::{Capitals, Keys, Layout, Lookup, Lookups, Room};

#[derive(Default)]
pub struct Tables {
    tables: Vec<Table>,
    /// Each is made when it is first asked for, by its table and its key's columns.
    indexes: Option<Mutex<(Room, Indexes)>>,
}

type Indexes = HashMap<(usize, Vec<usize>), Lookup>;

struct Table {
    name: String,
    identity: String,
    rows: Arc<Lookup>,
}

impl Tables {
    /// Takes the columns to read of each.
    pub async fn load(mut lookups: Lookups<'_>, reads: &[SchemaRef]) -> Result<Self, Fault> {
        let mut tables = Vec::new();
        for (pin, read) in zip(lookups.tables, reads) {
            let name = format!("`{}`", pin.name);
            let identity = format!("{} {:?} {read:?}", pin.id, pin.version);
            let columns = Arc::new(rebundle_python::plain_schema(read));
            let layout = Layout { columns, keys: None, order: None };
            let rows = async { Ok(lookups.fetcher.rows(pin, Arc::clone(read)).await?.0.open()) };
            let rows = Arc::new(lookups.room.load(&identity, &name, &layout, rows).await?);
            tables.push(Table { name, identity, rows });
        }
        Ok(Self { tables, indexes: Some(Mutex::new((lookups.room, HashMap::new()))) })
    }

    pub fn files(&self) -> Vec<PathBuf> {
        self.tables.iter().map(|table| table.rows.path.clone()).collect()
    }

    pub fn describe(&self) -> impl Iterator<Item = String> {
        self.tables.iter().map(|table| table.rows.describe(&table.name))
    }

    /// The row of table `number` for each row of `wanted`, whose columns name the key's.
    pub async fn find(&self, number: usize, wanted: RecordBatch) -> Result<RecordBatch, Fault> {
        let found = self.tables.get(number).zip(self.indexes.as_ref());
        let (table, indexes) = found.ok_or_else(|| Fault::failed("there is no such lookup"))?;
        let (schema, name) = (&table.rows.columns, &table.name);
        let columns = wanted.schema_ref().fields().iter().map(|it| table.key_column(it));
        let columns: Vec<_> = columns.try_collect()?;
        let types = columns.iter().map(|at| schema.field(*at).data_type().clone()).collect_vec();
        // A number that the key's type cannot hold becomes null, and rightly finds nothing.
        let values = zip(wanted.columns(), &types).map(|(values, ty)| cast(values, ty));
        let values: Vec<_> = values.try_collect()?;
        let keys = Keys::new(types, false, Capitals::Ignored).ok_or_else(|| {
            Problem::invalid(format!("`find` cannot look in {name} by floats, lists or structs"))
        })?;

        let (room, indexes) = &mut *indexes.lock().await;
        let index = match indexes.entry((number, columns.clone())) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(place) => place.insert(table.index(columns, &keys, room).await?),
        };
        if index.index().most_rows_per_key() > 1 {
            let key = wanted.schema_ref().fields().iter().map(|it| it.name()).join("`, `");
            let cause = format!("`find` gives one row, but {name} has several with one `{key}`");
            return Err(Problem::invalid(cause)
                .hint("add a column to the key, or join in SQL")
                .into());
        }
        let entries = index.index().find(&keys.encode(&values, wanted.num_rows())?);
        let entries: UInt32Array = entries.iter().map(|rows| rows.first().copied()).collect();
        let rows = index.take(0, &entries)?;
        let columns = (0..schema.fields().len()).map(|at| table.rows.take(at, rows.as_primitive()));
        Ok(assemble(schema, columns.try_collect()?, rows.len())?)
    }
}

impl Table {
    /// Refuses values that could never equal the column's, as text never equals an address's bytes.
    fn key_column(&self, wanted: &Field) -> Result<usize, Problem> {
        let (column, name) = (wanted.name(), &self.name);
        let Some((at, field)) = self.rows.columns.column_with_name(column) else {
            let names = self.rows.columns.fields().iter().map(|it| it.name()).join(", ");
            return Err(Problem::invalid(format!("`find` names `{column}`, which {name} lacks"))
                .hint(format!("the columns that it has here are {names}")));
        };
        let (ours, theirs) = (wanted.data_type(), field.data_type());
        let is_whole = |ty: &DataType| ty.is_integer() || matches!(ty, DataType::Decimal128(_, 0));
        let kinds = [is_whole, DataType::is_string, DataType::is_binary];
        if ours == theirs || ours.is_null() || kinds.iter().any(|is| is(ours) && is(theirs)) {
            return Ok(at);
        }
        Err(Problem::invalid(format!(
            "`find` is given {ours} for `{column}` of {name}, which is {theirs}"
        ))
        .hint("convert the keys to that type; for an address as text, that is `bytes.fromhex`"))
    }

    /// From each key to the number of its row.
    async fn index(
        &self,
        columns: Vec<usize>,
        keys: &Arc<Keys>,
        room: &mut Room,
    ) -> Result<Lookup, Fault> {
        let number = Arc::new(Schema::new(vec![Field::new("", DataType::UInt32, true)]));
        let layout = Layout { columns: number, keys: Some(Arc::clone(keys)), order: None };
        let identity = format!("{} {columns:?}", self.identity);
        let rows = stream::iter(Arc::clone(&self.rows).numbered(columns)).err_into().boxed();
        room.load(&identity, &self.name, &layout, future::ok(rows)).await
    }
}
