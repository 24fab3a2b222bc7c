//! A partition's time is logged in its writer's zone, which only some of Spark's footers record.

use arrow::array::timezone::Tz;
use chrono::NaiveDateTime;
use rebundle_columnar::Footer;
use rebundle_model::Problem;
use rebundle_model::schema::ColumnType;
use rebundle_model::table::Constant;

use super::unsupported;

const SPARK_ZONE: &str = "org.apache.spark.timeZone";

/// Adds the offset of that zone to each time that has none.
pub fn add_offsets(constants: &mut [Constant], footer: &Footer) -> Result<(), Problem> {
    let mut notes = footer.metadata().file_metadata().key_value_metadata().into_iter().flatten();
    let name = notes.find(|it| it.key == SPARK_ZONE).and_then(|it| it.value.as_deref());
    let Some(name) = name else { return Ok(()) };
    let times = constants.iter_mut().filter(|it| it.ty == ColumnType::Timestamptz);
    for text in times.filter_map(|it| it.value.as_mut()) {
        let Ok(local) = NaiveDateTime::parse_from_str(text, "%F %T%.f") else { continue };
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

/// Takes a name as Java has them: `Europe/Paris`, `Z`, `GMT+8` or `+05:30`.
fn zone(name: &str) -> Option<Tz> {
    let offset = name.trim_start_matches("UTC").trim_start_matches("GMT");
    match offset.split_at_checked(1) {
        Some(("Z", "")) => "UTC".parse().ok(),
        Some((sign @ ("+" | "-"), rest)) => {
            let (hours, minutes) = rest.split_once(':').unwrap_or((rest, ""));
            format!("{sign}{hours:0>2}{minutes}").parse().ok()
        }
        _ => name.parse().ok(),
    }
}
