//! Turns a dbt seed into Parquet, with the types that dbt would load it as.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::Path;
use std::sync::{Arc, LazyLock};

use arrow::array::{ArrayRef, BinaryArray, RecordBatch, StringArray};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{DataType, TimeUnit};
use chrono::{NaiveDate, NaiveDateTime};
use itertools::Itertools;
use num_bigint::BigInt;
use parquet::arrow::ArrowWriter;
use rebundle_model::Problem;
use rebundle_model::api::tables::ImportFlags;
use rebundle_model::schema::ColumnKind;
use rebundle_model::table::NO_BLOCK_COLUMN;
use regex::Regex;
use tempfile::TempDir;

use super::numbers::{Number, is_not_finite};
use super::{MAX_BYTES, MAX_SHOWN_CHARS, types};
use crate::import::ImportOptions;

/// What dbt takes from around a number.
const SYMBOLS: &str = "%؋$ƒ៛¥₡₱£€¢﷼₪₩₭₮₦฿₤₫";
/// An import records a file's folder. With a temporary one's name, each would make a new version.
const FOLDER: &str = "seeds";
const TIMESTAMP: DataType = DataType::Timestamp(TimeUnit::Microsecond, None);

/// A seed that is ready to be imported.
pub struct Seed {
    /// They replace the lookup, since the project says what it has.
    pub options: ImportOptions,
    _folder: TempDir,
}

impl Seed {
    /// `declared` has its `column_types`.
    pub fn read(
        file: &Path,
        delimiter: &str,
        declared: &BTreeMap<String, String>,
    ) -> Result<Self, Problem> {
        let (mut columns, mut options) = (Vec::new(), ImportOptions::default());
        for (name, texts) in read_columns(file, delimiter)? {
            let declared = declared.get(&name).map(String::as_str);
            options.words.extend(declared.and_then(word_kind).map(|it| (name.clone(), it)));
            let column = typed(&texts, declared).map_err(|cause| {
                Problem::invalid(format!("its column `{name:.MAX_SHOWN_CHARS$}` {cause}")).hint(
                    "mend the value, or make the column a `varchar` in the seed's `column_types`, and cast it in the model",
                )
            })?;
            columns.push((name, column));
        }
        let bytes = columns.iter().filter(|(_, it)| it.data_type().is_binary());
        options.draft.raw_bytes = bytes.map(|(name, _)| name.clone()).collect();
        options.draft.block_column = Some(NO_BLOCK_COLUMN.into());
        options.draft.flags = ImportFlags { replace: true, vouch: true, ..ImportFlags::default() };
        let folder = write(columns)
            .map_err(|it| Problem::invalid(format!("cannot write it as Parquet: {it}")))?;
        options.location = folder.path().join(FOLDER).display().to_string();
        Ok(Self { options, _folder: folder })
    }
}

fn write(columns: Vec<(String, ArrayRef)>) -> anyhow::Result<TempDir> {
    let nullable = columns.into_iter().map(|(name, values)| (name, values, true));
    let (batch, folder) =
        (RecordBatch::try_from_iter_with_nullable(nullable)?, tempfile::tempdir()?);
    let inner = folder.path().join(FOLDER);
    fs::create_dir(&inner)?;
    let file = File::create(inner.join("seed.parquet"))?;
    let mut writer = ArrowWriter::try_new(file, batch.schema(), None)?;
    writer.write(&batch)?;
    writer.close()?;
    Ok(folder)
}

/// An empty field and the word `null` are null in any column, and so is what a short row lacks.
fn read_columns(file: &Path, delimiter: &str) -> Result<Vec<(String, StringArray)>, Problem> {
    let unreadable = |error: &dyn std::fmt::Display| {
        Problem::invalid(format!("cannot read {}: {error}", file.display())).hint(
            "a seed is CSV that is saved as UTF-8, with a name for each column in its first row",
        )
    };
    let &[delimiter] = delimiter.as_bytes() else {
        return Err(Problem::invalid(format!(
            "its delimiter `{delimiter}` is not one ASCII character"
        )));
    };
    if file.metadata().map_err(|it| unreadable(&it))?.len() > MAX_BYTES {
        let problem = Problem::invalid(format!("it is over the limit of {} GiB", MAX_BYTES >> 30));
        return Err(problem.hint("import it as Parquet, and make it a source in dbt"));
    }
    let reader = csv::ReaderBuilder::new().delimiter(delimiter).flexible(true).from_path(file);
    let mut reader = reader.map_err(|it| unreadable(&it))?;
    let names = reader.headers().map_err(|it| unreadable(&it))?.clone();
    if names.is_empty() || names.iter().any(str::is_empty) {
        return Err(unreadable(&"a column has no name"));
    } else if let Some(name) = names.iter().duplicates_by(|it| it.to_lowercase()).next() {
        return Err(unreadable(&format_args!("two columns are named `{name:.MAX_SHOWN_CHARS$}`")));
    }
    let rows: Vec<_> = reader.records().try_collect().map_err(|it| unreadable(&it))?;
    if let Some(long) = rows.iter().find(|it| it.len() > names.len()).and_then(|it| it.position()) {
        return Err(unreadable(&format_args!("line {} has more values than columns", long.line())));
    }
    let is_value =
        |text: &&str| !["", "null"].iter().any(|it| text.trim().eq_ignore_ascii_case(it));
    let column = |at| rows.iter().map(|row| row.get(at).filter(is_value)).collect();
    Ok(names.iter().enumerate().map(|(at, name)| (name.into(), column(at))).collect())
}

fn typed(texts: &StringArray, declared: Option<&str>) -> Result<ArrayRef, String> {
    let kind = declared.and_then(word_kind);
    let ty = match declared {
        Some(_) if kind.is_some() => DataType::Binary,
        Some(name) => parse_type(name, texts)
            .ok_or(format!("is declared `{name}`, which a seed cannot hold here"))?,
        None => inferred(texts),
    };
    let read = |texts: &StringArray| match kind {
        Some(kind) => words(texts, kind == ColumnKind::Int256),
        // dbt reads a declared column as text, which the database casts.
        None if declared.is_none() && ty.is_numeric() => convert(&as_numbers(texts)?, &ty),
        None => convert(texts, &ty),
    };
    read(texts).ok_or_else(|| {
        let is_unfit = |row: &usize| read(&texts.slice(*row, 1)).is_none();
        let value = texts.value((0..).find(is_unfit).expect("one of them did not fit"));
        let name = declared.map_or_else(|| ty.to_string(), str::to_owned);
        format!("is `{name}`, which cannot hold `{value:.MAX_SHOWN_CHARS$}` here")
    })
}

fn word_kind(declared: &str) -> Option<ColumnKind> {
    match &*declared.trim().to_lowercase() {
        "uint256" => Some(ColumnKind::Uint256),
        "int256" => Some(ColumnKind::Int256),
        _ => None,
    }
}

/// None unless each is a whole number that a word holds.
fn words(texts: &StringArray, signed: bool) -> Option<ArrayRef> {
    let all = BigInt::from(1) << 256_u32;
    let least = if signed { -(&all >> 1_u32) } else { BigInt::ZERO };
    let range = least.clone()..least + &all;
    let word = |text: &str| {
        let value = whole(text.trim())?.parse::<BigInt>().ok().filter(|it| range.contains(it))?;
        // The added bit keeps the leading zeros, and makes a negative number its complement.
        Some((value + (&all << 1_u32)).to_bytes_be().1.split_off(1))
    };
    let words = texts.iter().map(|it| it.map_or(Some(None), |it| word(it).map(Some)));
    Some(Arc::new(words.collect::<Option<BinaryArray>>()?))
}

/// A `BIGINT` if that holds them all, since only that divides as an integer does.
fn integer_type(texts: &StringArray) -> Option<DataType> {
    [DataType::Int64, DataType::Decimal128(38, 0)].into_iter().find(|ty| {
        texts.iter().flatten().all(|it| whole(it.trim()).is_some()) && convert(texts, ty).is_some()
    })
}

/// The first of dbt's types that all values have.
fn inferred(texts: &StringArray) -> DataType {
    let all = |has: &dyn Fn(&str) -> bool| texts.iter().flatten().map(str::trim).all(has);
    if all(&|it| whole(&bare(it)).is_some()) {
        // As in any CSV, wider ones stay digits, which `to_uint256` reads.
        integer_type(&texts.iter().map(|it| it.map(bare)).collect()).unwrap_or(DataType::Utf8)
    } else if all(&|it| number(&bare(it)).is_some()) {
        DataType::Float64
    } else if all(&|it| date(it).is_some()) {
        DataType::Date32
    } else if all(&|it| NaiveDateTime::parse_from_str(it, "%F %T").is_ok())
        || all(&|it| it.get(10..11) == Some("T") && types::time(it).is_some())
    {
        TIMESTAMP
    } else if all(&|it| ["true", "false"].iter().any(|word| it.eq_ignore_ascii_case(word))) {
        DataType::Boolean
    } else {
        DataType::Utf8
    }
}

fn parse_type(name: &str, texts: &StringArray) -> Option<DataType> {
    static PARTS: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(r"^(\w+) ?(?:\( ?(\d+) ?(?:, ?(\d+) ?)?\))? ?(.*)$").expect("it is valid")
    });
    let name = name.to_lowercase().split_whitespace().join(" ");
    let parts = PARTS.captures(&name)?;
    Some(match (&parts[1], &parts[4]) {
        ("varchar" | "text" | "string", "") | ("character", "varying") => DataType::Utf8,
        // Databases differ in how they pad a shorter value.
        ("char" | "character", "") => {
            let length = parts.get(2).map_or(Some(1), |it| it.as_str().parse().ok())?;
            texts
                .iter()
                .flatten()
                .all(|it| it.chars().count() == length)
                .then_some(DataType::Utf8)?
        }
        ("boolean" | "bool", "") => DataType::Boolean,
        ("tinyint", "") => DataType::Int8,
        ("smallint" | "int2", "") => DataType::Int16,
        ("integer" | "int" | "int4", "") => DataType::Int32,
        ("bigint" | "long" | "int8" | "int64" | "utinyint" | "usmallint" | "uinteger", "") => {
            DataType::Int64
        }
        ("ubigint" | "hugeint" | "uhugeint", "") => integer_type(texts).unwrap_or(DataType::Int64),
        ("real" | "float4", "") => DataType::Float32,
        ("double", "" | "precision") | ("float" | "float8" | "float64", "") => DataType::Float64,
        ("decimal" | "numeric", "") => {
            let digits = parts.get(2).map_or(Some(38), |it| it.as_str().parse().ok())?;
            let scale = parts.get(3).map_or(Some(0), |it| it.as_str().parse::<u8>().ok())?;
            ((1..=38).contains(&digits) && scale <= digits)
                .then_some(DataType::Decimal128(digits, scale.cast_signed()))?
        }
        ("varbinary" | "binary" | "bytea" | "blob" | "bytes", "") => DataType::Binary,
        ("date", "") => DataType::Date32,
        ("timestamp", "" | "without time zone") | ("datetime", "") => TIMESTAMP,
        ("timestamp", "with time zone") | ("timestamptz", "") => {
            DataType::Timestamp(TimeUnit::Microsecond, Some("+00:00".into()))
        }
        _ => None?,
    })
}

/// None unless `ty` holds every value. A float or a decimal is rounded, as a database does.
fn convert(texts: &StringArray, ty: &DataType) -> Option<ArrayRef> {
    let respelt = |respell: &dyn Fn(&str) -> Option<String>| -> Option<StringArray> {
        texts.iter().map(|it| it.map_or(Some(None), |it| respell(it.trim()).map(Some))).collect()
    };
    match ty {
        DataType::Utf8 => Some(Arc::new(texts.clone())),
        _ if ty.is_integer() => types::convert(&respelt(&whole)?, ty),
        _ if ty.is_numeric() => {
            let or_fail = CastOptions { safe: false, ..CastOptions::default() };
            cast_with_options(&respelt(&number)?, ty, &or_fail).ok()
        }
        DataType::Date32 => types::convert(&respelt(&|it| Some(date(it)?.to_string()))?, ty),
        // Databases differ in whether they drop a zone or convert from it.
        DataType::Timestamp(_, None) => {
            let local = |text: &str| {
                if let Ok(time) = NaiveDateTime::parse_from_str(text, "%F %T") {
                    return Some(time.to_string());
                }
                let time = types::time(text)?.0.to_string();
                time.starts_with(&text.get(..16).unwrap_or(text).replace('T', " ")).then_some(time)
            };
            types::convert(&respelt(&local)?, ty)
        }
        _ => types::convert(&respelt(&|it| Some(it.into()))?, ty),
    }
}

/// Without the symbols and separators that dbt drops before it tries a value as a number.
fn bare(text: &str) -> String {
    let text = text.trim();
    let (sign, rest) = text.strip_prefix('-').map_or(("", text), |it| ("-", it));
    sign.to_owned() + rest.trim_matches(|it| SYMBOLS.contains(it)).replace([',', '_'], "").trim()
}

/// Each one [`bare`]. None if a comma or an underscore marks no thousands, since `0,99` is not 99.
fn as_numbers(texts: &StringArray) -> Option<StringArray> {
    static SOUND: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(r"^(?:[^\d.,_]*[1-9]\d{0,2}(?:[,_]\d{3})+(?:[^\d,_][^,_]*)?|[^,_]*)$")
            .expect("it is valid")
    });
    let are_sound = texts.iter().flatten().all(|it| SOUND.is_match(it));
    are_sound.then(|| texts.iter().map(|it| it.map(bare)).collect())
}

/// Without the leading zeros and the exponent that a database allows.
fn number(text: &str) -> Option<String> {
    static PARTS: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(r"(?-u)^\+?0*(\d*)(?:\.(\d*))?([eE][+-]?\d+)?$").expect("it is valid")
    });
    let (sign, rest) = text.strip_prefix('-').map_or(("", text), |it| ("-", it));
    if is_not_finite(rest) {
        return Some(text.into());
    }
    let parts = PARTS.captures(rest)?;
    rest.split(['e', 'E']).next()?.contains(|it: char| it.is_ascii_digit()).then_some(())?;
    let part =
        |at, or| parts.get(at).map(|it| it.as_str()).filter(|it| !it.is_empty()).unwrap_or(or);
    let plain = format!("{sign}{}.{}{}", part(1, "0"), part(2, "0"), part(3, ""));
    Some(Number::parse(&plain)?.plain().into_owned())
}

/// The digits of a [`number`] that has no fraction.
fn whole(text: &str) -> Option<String> {
    let number = number(text).filter(|it| !is_not_finite(it))?;
    let (whole, fraction) = number.split_once('.').unwrap_or((&number, ""));
    fraction.bytes().all(|it| it == b'0').then(|| whole.into())
}

fn date(text: &str) -> Option<NaiveDate> {
    NaiveDate::parse_from_str(text, "%F").ok().filter(|_| text.find('-') == Some(4))
}

#[cfg(test)]
mod tests {
    use arrow::util::display::array_value_to_string;

    use super::*;

    fn read(values: &[&str], declared: Option<&str>) -> Result<String, String> {
        let column = typed(&StringArray::from(values.to_vec()), declared)?;
        let shown = (0..values.len()).map(|at| array_value_to_string(&column, at).unwrap());
        Ok(format!("{}: {}", column.data_type(), shown.format(" ")))
    }

    /// The types and values are those of dbt 1.9's `from_csv`.
    #[test]
    fn a_column_gets_the_first_of_dbts_types_that_all_its_values_have() {
        for (values, expected) in [
            (&["007", " 30.0", "1e3", "-$1,500", "5%", "+0"][..], "Int64: 7 30 1000 -1500 5 0"),
            (&["3.0", ".5", "2.", "1e-2"], "Float64: 3.0 0.5 2.0 0.01"),
            (&["2024-01-05", "2024-1-6"], "Date32: 2024-01-05 2024-01-06"),
            (&["2024-01-05 3:04:05"], "Timestamp(µs): 2024-01-05T03:04:05"),
            (&["2024-01-05T03:04:05.5Z"], "Timestamp(µs): 2024-01-05T03:04:05.500"),
            (&["TRUE", "false"], "Boolean: true false"),
            (&["2024-01-05", "2024-01-05 03:04:05"], "Utf8: 2024-01-05 2024-01-05 03:04:05"),
            (&["1", "NA"], "Utf8: 1 NA"),
            (&["e5"], "Utf8: e5"),
            (&["."], "Utf8: ."),
            (&["yes"], "Utf8: yes"),
            (&["0x12"], "Utf8: 0x12"),
            (&["1-2-3"], "Utf8: 1-2-3"),
        ] {
            assert_eq!(read(values, None).unwrap(), expected);
        }
    }

    #[test]
    fn a_comma_is_dropped_only_between_thousands_of_an_inferred_column() {
        for value in ["1800,5", "0,99", "0,300", "1,2", "1.800,5", "1234,567", "1,5000", "1_2"] {
            for declared in [None, Some("double"), Some("decimal(10, 2)"), Some("uint256")] {
                let cause = read(&["1", value], declared).unwrap_err();
                assert!(cause.contains(&format!("cannot hold `{value}`")), "{cause}");
            }
        }
        for value in ["1,500", "5%", "$5"] {
            assert!(read(&[value], Some("bigint")).is_err(), "{value}");
        }
        assert_eq!(read(&["1,234,567.5", "1_000 €"], None).unwrap(), "Float64: 1234567.5 1000.0");
        assert_eq!(read(&["1,2", "a,b"], None).unwrap(), "Utf8: 1,2 a,b");
    }

    #[test]
    fn a_declared_type_holds_or_names_what_does_not_fit() {
        for (value, declared, expected) in [
            ("30", "DOUBLE", Ok("Float64: 30.0")),
            ("0.12345678901234567890123", "double precision", Ok("Float64: 0.12345678901234568")),
            ("007", "varchar(5)", Ok("Utf8: 007")),
            ("1.005", "decimal(10, 2)", Ok("Decimal128(10, 2): 1.01")),
            ("0xAb", "varbinary", Ok("Binary: ab")),
            ("2024-01-05", "timestamp(3)", Ok("Timestamp(µs): 2024-01-05T00:00:00")),
            ("12", "hugeint", Ok("Int64: 12")),
            ("1e19", "ubigint", Ok("Decimal128(38, 0): 10000000000000000000")),
            ("1.5", "hugeint", Err("cannot hold `1.5`")),
            ("1.5", "bigint", Err("cannot hold `1.5`")),
            ("300", "tinyint", Err("cannot hold `300`")),
            ("-1", "uint256", Err("cannot hold")),
            ("6e76", "int256", Err("cannot hold")),
            ("2e77", "uint256", Err("cannot hold")),
            ("2024-01-05 03:00:00+02:00", "timestamp", Err("cannot hold")),
            ("[]", "array(varchar)", Err("is declared `array(varchar)`")),
        ] {
            match (read(&[value], Some(declared)), expected) {
                (Err(cause), Err(expected)) => assert!(cause.contains(expected), "{cause}"),
                (found, expected) => assert_eq!(found.as_deref().ok(), expected.ok(), "{found:?}"),
            }
        }
    }
}
