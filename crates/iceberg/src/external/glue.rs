//! AWS Glue, with the store's keys. A namespace is a database.

use std::collections::BTreeMap;

use iceberg::spec::{NestedFieldRef, PrimitiveType, Type};
use itertools::Itertools;
use object_store::aws::{AwsAuthorizer, AwsCredentialProvider};
use object_store::client::HttpRequest;
use rebundle_catalog_core::Result;
use rebundle_model::{Problem, TableName};
use rebundle_node::Settings;
use rebundle_node::settings::GlueCatalog;
use serde_json::{Value, json};

use super::{Catalog, Entry, http};
use crate::folder::Stored;

pub struct Glue {
    http: reqwest::Client,
    endpoint: String,
    region: String,
    keys: AwsCredentialProvider,
}

impl Glue {
    pub fn connect(glue: &GlueCatalog, Settings { store, .. }: &Settings) -> Result<Self> {
        let region = glue.region.as_ref().unwrap_or(&store.region).clone();
        let endpoint =
            glue.endpoint.clone().unwrap_or_else(|| format!("https://glue.{region}.amazonaws.com"));
        let keys = rebundle_s3::connect(store)?.credentials().clone();
        Ok(Self { http: http::client(&endpoint)?, endpoint, region, keys })
    }

    async fn call(&self, action: &str, subject: &str, body: Value) -> Result<Value> {
        let (what, body) = (format!("Glue's {action} of `{subject}`"), body.to_string());
        let sign = async {
            let mut request = HttpRequest::new(body.clone().into());
            (*request.method_mut(), *request.uri_mut()) = ("POST".parse()?, self.endpoint.parse()?);
            let headers = request.headers_mut();
            headers.insert("content-type", "application/x-amz-json-1.1".parse()?);
            headers.insert("x-amz-target", format!("AWSGlue.{action}").parse()?);
            let keys = self.keys.get_credential().await?;
            AwsAuthorizer::new(&keys, "glue", &self.region).try_authorize(&mut request, None)?;
            anyhow::Ok(request.into_parts().0.headers)
        };
        let headers =
            sign.await.map_err(|it| Problem::unavailable(format!("cannot sign {what}: {it}")))?;
        http::send(self.http.post(&self.endpoint).headers(headers).body(body), &what).await
    }
}

#[async_trait::async_trait]
impl Catalog for Glue {
    async fn entries(&self, namespace: &str) -> Result<BTreeMap<String, Result<Entry>>> {
        let (mut entries, mut request) = (BTreeMap::new(), json!({ "DatabaseName": namespace }));
        loop {
            let page = self.call("GetTables", namespace, request.clone()).await?;
            for record in http::field::<Vec<Value>>(&page, "TableList")? {
                let location = record["Parameters"]["metadata_location"].as_str();
                let metadata_location = location.unwrap_or_default().into();
                entries
                    .insert(http::field(&record, "Name")?, Ok(Entry { metadata_location, record }));
            }
            let Some(token) = http::next_page(&page["NextToken"]) else { return Ok(entries) };
            request["NextToken"] = token.into();
        }
    }

    async fn put(&self, name: &TableName, new: &Stored, old: Option<&Entry>) -> Result<()> {
        let record = old.map_or(&Value::Null, |it| &it.record);
        let before = record["StorageDescriptor"]["Columns"].as_array();
        let column = |field: &NestedFieldRef| {
            let name = field.name.to_lowercase();
            let known = before.into_iter().flatten().find(|it| it["Name"] == name).cloned();
            let mut column = known.unwrap_or_else(|| json!({ "Name": name }));
            column["Type"] = hive_type(field).into();
            column
        };
        let columns = new.document.schema().as_struct().fields().iter().map(column).collect_vec();
        let mut table = json!({
            "Name": name.name(),
            "TableType": "EXTERNAL_TABLE",
            "StorageDescriptor": { "Location": new.document.location, "Columns": columns },
        });
        // An update replaces the whole entry, with what people have noted in it.
        for key in ["Description", "Owner", "Parameters"] {
            if let Some(value) = record.get(key) {
                table[key] = value.clone();
            }
        }
        table["Parameters"]["table_type"] = "ICEBERG".into();
        table["Parameters"]["metadata_location"] = new.url.clone().into();
        let mut request = json!({ "DatabaseName": name.namespace(), "TableInput": table });
        if old.is_some() {
            request["VersionId"] = http::field::<String>(record, "VersionId")?.into();
            // Archived versions count against a quota, and would name collected files.
            request["SkipArchive"] = true.into();
        }
        let action = if old.is_some() { "UpdateTable" } else { "CreateTable" };
        self.call(action, &name.to_string(), request).await.map(drop)
    }

    async fn remove(&self, namespace: &str, name: &str) -> Result<()> {
        let request = json!({ "DatabaseName": namespace, "Name": name });
        self.call("DeleteTable", name, request).await.map(drop)
    }
}

/// Only for Glue's console and permissions. Engines take the types from the metadata.
fn hive_type(field: &NestedFieldRef) -> String {
    match &*field.field_type {
        Type::Primitive(PrimitiveType::Long) => "bigint".into(),
        Type::Primitive(PrimitiveType::Time) => "string".into(),
        Type::Primitive(PrimitiveType::Timestamptz) => "timestamp".into(),
        Type::Primitive(PrimitiveType::Fixed(_)) => "binary".into(),
        Type::List(it) => format!("array<{}>", hive_type(&it.element_field)),
        Type::Map(it) => {
            format!("map<{},{}>", hive_type(&it.key_field), hive_type(&it.value_field))
        }
        Type::Struct(it) => {
            let mut fields = it.fields().iter().map(|it| format!("{}:{}", it.name, hive_type(it)));
            format!("struct<{}>", fields.join(","))
        }
        same => same.to_string().replace(' ', ""),
    }
}
