//! Block ranges as people type them: `18M:18.1M`, `18_000_000:`, `:5k`, `18M:+1000`.
//!
//! The arithmetic is on digits, so `16.1M` is 16,100,000 and never a float's nearest miss.

use rebundle_model::Problem;
use rebundle_model::api::runs::BlockBounds;

pub fn parse_bounds(text: &str) -> Result<BlockBounds, Problem> {
    bounds(text).map_err(|cause| {
        Problem::invalid(format!("{text:?} is not a block range: {cause}")).hint(
            "write START:END, with END left out of the range: `18M:18.1M`, `18_000_000:`, `:5k`",
        )
    })
}

pub fn parse_block(text: &str) -> Result<u64, Problem> {
    parse_bounds(&format!("{text}:"))?.start.ok_or_else(|| Problem::invalid("it names no block"))
}

fn bounds(text: &str) -> Result<BlockBounds, String> {
    let (start, end) = text.split_once(':').ok_or("it has no `:`")?;
    let bound = |text: &str| (!text.is_empty()).then(|| block_number(text)).transpose();
    let start = bound(start.trim())?;
    let end = match end.trim().strip_prefix('+') {
        Some(length) => {
            let start = start.ok_or("a length needs a start")?;
            Some(start.checked_add(block_number(length)?).ok_or("its end is too large")?)
        }
        None => bound(end.trim())?,
    };
    if end.is_some_and(|end| end <= start.unwrap_or(0)) {
        return Err("its end is not after its start".into());
    }
    Ok(BlockBounds { start, end })
}

fn block_number(text: &str) -> Result<u64, String> {
    let plain = text.replace('_', "").to_ascii_lowercase();
    let (decimal, zeros) = [('k', 3), ('m', 6), ('b', 9)]
        .into_iter()
        .find_map(|(suffix, zeros)| Some((plain.strip_suffix(suffix)?, zeros)))
        .unwrap_or((&plain, 0));
    let (whole, fraction) = decimal.split_once('.').unwrap_or((decimal, ""));
    if whole.is_empty() || !whole.bytes().chain(fraction.bytes()).all(|c| c.is_ascii_digit()) {
        return Err(format!("`{text}` is not a number"));
    }
    // Without a suffix, `18.000` may be someone's way to write 18,000.
    if zeros == 0 && decimal.contains('.') || fraction.trim_end_matches('0').len() > zeros {
        return Err(format!("`{text}` is not a whole block"));
    }
    format!("{whole}{fraction:0<zeros$.zeros$}")
        .parse()
        .map_err(|_| format!("`{text}` is too large"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_spelling_is_exact() {
        for (text, start, end) in [
            ("18000000:18100000", Some(18_000_000), Some(18_100_000)),
            ("18M:18.1M", Some(18_000_000), Some(18_100_000)),
            (" 16.1m : 16.101000000M ", Some(16_100_000), Some(16_101_000)),
            ("18_000_000:", Some(18_000_000), None),
            (":5k", None, Some(5000)),
            ("1.005K:+2k", Some(1005), Some(3005)),
            ("0:9007199.254740993B", Some(0), Some(9_007_199_254_740_993)),
            (":", None, None),
        ] {
            assert_eq!(parse_bounds(text), Ok(BlockBounds { start, end }), "{text}");
        }
    }

    #[test]
    fn anything_doubtful_is_refused() {
        for (text, cause) in [
            ("18M", "it has no `:`"),
            ("5k:5k", "its end is not after its start"),
            (":0", "its end is not after its start"),
            ("1.0005k:", "`1.0005k` is not a whole block"),
            ("18.000:", "`18.000` is not a whole block"),
            ("1,000:", "`1,000` is not a number"),
            ("-1000:", "`-1000` is not a number"),
            ("1e6:", "`1e6` is not a number"),
            ("k:", "`k` is not a number"),
            ("0:1k:2k", "`1k:2k` is not a number"),
            (":+5k", "a length needs a start"),
            ("99999999999999M:", "`99999999999999M` is too large"),
        ] {
            assert_eq!(bounds(text), Err(cause.to_owned()), "{text}");
        }
    }
}
