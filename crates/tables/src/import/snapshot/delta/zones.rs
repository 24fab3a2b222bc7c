//! A partition's time is logged in its writer's zone, which only some of Spark's footers record.

use arrow::array::timezone::Tz;
use chrono::{NaiveDate, NaiveDateTime};
use rebundle_columnar::Footer;
use rebundle_model::Problem;
use rebundle_model::schema::ColumnType;
use rebundle_model::table::Constant;

use super::unsupported;

const SPARK_ZONE: &str = "org.apache.spark.timeZone";

pub struct Zones {
    /// For the files that record none.
    given: Option<String>,
    /// That of the import.
    command: String,
}

impl Zones {
    pub fn new(given: Option<&str>, command: String) -> Result<Self, Problem> {
        if let Some(name) = given.filter(|it| zone(it).is_none()) {
            return Err(Problem::invalid(format!("`{name:.80}` is no time zone"))
                .hint("give `--partition-zone` one like `UTC`, `Europe/Paris` or `+05:30`"));
        }
        Ok(Self { given: given.map(String::from), command })
    }

    /// Adds the offset of a file's zone to each time that has none.
    pub fn add_offsets(&self, constants: &mut [Constant], footer: &Footer) -> Result<(), Problem> {
        let mut notes =
            footer.metadata().file_metadata().key_value_metadata().into_iter().flatten();
        let recorded = notes.find(|it| it.key == SPARK_ZONE).and_then(|it| it.value.as_deref());
        for Constant { name: column, value, .. } in
            constants.iter_mut().filter(|it| it.ty == ColumnType::Timestamptz)
        {
            let Some((local, text)) = value.as_mut().and_then(|it| Some((local_time(it)?, it)))
            else {
                continue;
            };
            let name = recorded.or(self.given.as_deref()).ok_or_else(|| {
                Problem::invalid(format!(
                    "the table's partition `{column}={text}` is in its writer's time zone, which nothing records"
                ))
                .hint(format!(
                    "name that zone, as in `{} --partition-zone UTC`. delta-rs writes UTC, and Spark the zone \
                     of its session",
                    self.command
                ))
            })?;
            // Spark too reads an hour that comes twice as the first.
            let time = zone(name).and_then(|zone| local.and_local_timezone(zone).earliest());
            let time = time.ok_or_else(|| {
                unsupported(format!("the partition `{text}` in the zone `{name:.80}`"))
            })?;
            // A file with other text would count as changed.
            if time.naive_utc() != local {
                *text = time.to_utc().to_rfc3339();
            }
        }
        Ok(())
    }
}

/// None if it has a zone.
fn local_time(text: &str) -> Option<NaiveDateTime> {
    let time =
        ["%F %T%.f", "%FT%T%.f"].iter().find_map(|it| NaiveDateTime::parse_from_str(text, it).ok());
    time.or_else(|| Some(text.parse::<NaiveDate>().ok()?.into()))
}

/// Takes a name as Java has them: `Europe/Paris`, `Z`, `GMT+8` or `+05:30`.
fn zone(name: &str) -> Option<Tz> {
    let offset = name.trim_start_matches("UTC").trim_start_matches("GMT");
    match offset.split_at_checked(1) {
        None | Some(("Z", "")) if !name.is_empty() => "UTC".parse().ok(),
        Some((sign @ ("+" | "-"), rest)) => {
            let (hours, minutes) = rest.split_once(':').unwrap_or((rest, ""));
            format!("{sign}{hours:0>2}{minutes}").parse().ok()
        }
        _ => name.parse().ok(),
    }
}
