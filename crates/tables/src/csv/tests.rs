use arrow::util::display::{ArrayFormatter, FormatOptions};
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;

use super::*;

const USDC: &str = "0xA0b86991c6218b36c1d19D4a2e9Eb0cE3606eB48";
const WETH: &str = "0xC02aaA39b223FE8D0A0e5C4F27eAD9083C756Cc2";

/// Each column as `name Type: values`, or the refusal.
fn read_with(csv: impl AsRef<[u8]>, text: &[String]) -> Result<Vec<String>, String> {
    let (input, output) = (tempfile::NamedTempFile::new().unwrap(), tempfile::tempfile().unwrap());
    std::fs::write(input.path(), csv).unwrap();
    to_parquet(input.path(), text, output.try_clone().unwrap()).map_err(|it| it.to_string())?;
    let mut batches = ParquetRecordBatchReaderBuilder::try_new(output).unwrap().build().unwrap();
    let (batch, options) = (batches.next().unwrap().unwrap(), FormatOptions::new().with_null("∅"));
    let column = |(field, values): (&Arc<Field>, _)| {
        let cells = ArrayFormatter::try_new(values, &options).unwrap();
        let cells = (0..batch.num_rows()).map(|row| cells.value(row).to_string()).join(" | ");
        format!("{} {}: {cells}", field.name(), field.data_type())
    };
    let columns = batch.columns().iter().map(|values| &**values);
    Ok(zip(batch.schema_ref().fields(), columns).map(column).collect())
}

fn read(csv: impl AsRef<[u8]>) -> Result<Vec<String>, String> {
    read_with(csv, &[])
}

fn clean() -> String {
    format!("address,name,price\n{USDC},USD Coin,0.9998\n{WETH},\"Ether; wrapped, é\",1834.5\n")
}

#[test]
fn a_file_gives_the_same_rows_however_it_was_saved() {
    let (clean, rows) = (clean(), read(clean()).unwrap());
    let addresses = format!("address Binary: {} | {}", &USDC[2..], &WETH[2..]).to_lowercase();
    assert_eq!(rows[0].to_lowercase(), addresses);
    assert_eq!(
        rows[1..],
        ["name Utf8: USD Coin | Ether; wrapped, é", "price Float64: 0.9998 | 1834.5"]
    );
    let separated = |by: &str| clean.replace(',', by).replace(&format!("wrapped{by}"), "wrapped,");
    let saved = [
        separated(";"),
        separated("\t"),
        separated("|"),
        separated(";").replace('.', ","),
        format!("\u{feff}{}", clean.replace('\n', "\r\n")),
        format!("Tokens\r{}", clean.replace('\n', "\r")),
        format!("Our tokens\n\n{clean}"),
        format!("Our tokens,,\n,,\n{clean},,\n  \n"),
        format!("# Exported: today, by me, again\n# By: me\n{clean}"),
        format!("sep=;\n{}", separated(";")),
        clean.replace('\n', ",\n"),
        clean.replace("address,name,price", " Address , NAME,Price "),
        clean.replace("0.9998", "9.998E-01").trim_end().to_owned(),
    ];
    for text in saved {
        assert_eq!(read(&text).as_ref(), Ok(&rows), "{text}");
    }
    let utf16 = format!("\u{feff}{}", separated("\t"));
    assert_eq!(read(utf16.encode_utf16().flat_map(u16::to_le_bytes).collect_vec()), Ok(rows));
}

#[test]
fn each_column_gets_a_type_that_holds_its_cells_exactly() {
    let max = "115792089237316195423570985008687907853269984665640564039457584007913129639935";
    for (cells, read_as) in [
        ("6 -18 6.0 NULL", "Int64: 6 | -18 | 6 | ∅"),
        ("9007199254740993 1", "Int64: 9007199254740993 | 1"),
        ("9223372036854775808 1", "Decimal128(38, 0): 9223372036854775808 | 1"),
        (&format!("{max} 1"), &format!("Utf8: {max} | 1")),
        ("0.30000000000000004 1e-7 2", "Float64: 0.30000000000000004 | 1e-7 | 2.0"),
        ("9007199254740993 0.5", "Decimal128(38, 1): 9007199254740993.0 | 0.5"),
        (
            "1.000000000000000001 2",
            "Decimal128(38, 18): 1.000000000000000001 | 2.000000000000000000",
        ),
        ("007 12", "Utf8: 007 | 12"),
        ("NA USDC 42 =1+1", "Utf8: NA | USDC | 42 | =1+1"),
        ("TRUE false", "Boolean: true | false"),
        ("0xa9059cbb \\x00", "Binary: a9059cbb | 00"),
        ("2024-01-31 2023-12-01", "Date32: 2024-01-31 | 2023-12-01"),
        (
            "2024-01-31T10:00 2024-01-31_10:00:01.500_UTC 2024-01-31T10:00:00+02:00 2024-01-31",
            "Timestamp(µs, \"+00:00\"): 2024-01-31T10:00:00Z | 2024-01-31T10:00:01.500Z | \
             2024-01-31T08:00:00Z | 2024-01-31T00:00:00Z",
        ),
    ] {
        let csv = format!("x\n{}", cells.replace(' ', "\n").replace('_', " "));
        assert_eq!(read(csv), Ok(vec![format!("x {read_as}")]));
    }
}

#[test]
fn what_is_damaged_or_has_two_readings_is_refused_with_its_place() {
    let (clean, short) = (clean(), &USDC[..41]);
    for (csv, cause) in [
        (
            format!("{clean}{short},x,1\n"),
            "line 4: \"0xA0b86991c6218b36c1d19D4a2e9Eb0cE3606eB4\" does not have 40",
        ),
        (format!("{clean}9.17E+47,x,1\n"), "column `address`, line 4: \"9.17E+47\" is not hex"),
        (
            format!("{clean}{USDC},x,#DIV/0!\n"),
            "column `price`, line 4: \"#DIV/0!\" is not a number",
        ),
        (format!("{clean}{USDC},x,\"1,234.5\"\n"), "line 4: \"1,234.5\" has a unit, or marks"),
        (format!("{clean}{USDC},x\n"), "line 4 has only 2 of the 3 fields"),
        (format!("{clean}{USDC},x,y,1\n"), "line 4 has a value in field 4"),
        (format!("{clean}Total,,1835\n"), "line 4 is a row of totals"),
        (clean.lines().skip(1).join("\n"), "line 1 holds values"),
        ("a,b\n1,\"x\n2,y\n3,z\n".into(), "a quote in line 2 seems not to be closed"),
        ("a;b\nx;1.234\ny;12\n".into(), "\"1.234\" may be a fraction, or a number of thousands"),
        ("a,b\nx,01/02/2024\n".into(), "\"01/02/2024\" is a date, but not written as"),
        ("a,b\nx,2024-02-30\n".into(), "2024-02-30"),
        ("a,A\n1,2\n".into(), "two columns are named `a`"),
        ("a,b\n".into(), "no rows"),
        ("{\"tokens\": []}".into(), "it is JSON"),
        (String::new(), "it is empty"),
    ] {
        let refusal = read(&csv).unwrap_err();
        assert!(refusal.contains(cause), "{refusal}");
    }
    assert!(read(b"a,b\n1,caf\xe9\n").unwrap_err().contains("line 2 is not UTF-8"));
}

#[test]
fn a_column_can_be_kept_as_text() {
    let csv = format!("Token Address\n{USDC}\n{WETH}\nnative\n");
    assert!(read(&csv).is_err());
    let kept = read_with(&csv, &["Token Address".into()]).unwrap();
    assert_eq!(kept, [format!("token_address Utf8: {USDC} | {WETH} | native")]);
}
