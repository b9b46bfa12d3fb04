//! Gives equal JSON values one text, and different ones different texts.

use std::collections::BTreeMap;

use serde::de::Error;
use serde_json::value::RawValue;

const MAX_DEPTH: usize = 128;
/// Any number with this many digits identifies one double, and `%.17g` prints that many.
const DOUBLE_DIGIT_COUNT: usize = 17;

/// The magnitude of a number, without leading or trailing zeros. Zero has no digit.
#[derive(PartialEq, Eq)]
struct Decimal {
    digits: String,
    exponent: i128,
}

impl Decimal {
    fn parse_magnitude(text: &str) -> serde_json::Result<Self> {
        let (mantissa, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
        let (integer, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
        let all_digits = [integer, fraction].concat();
        let digits = all_digits.trim_end_matches('0');
        let shift = (all_digits.len() - digits.len()) as i128 - fraction.len() as i128;
        let exponent = i128::from(exponent.parse::<i64>().map_err(serde_json::Error::custom)?);
        Ok(Self { digits: digits.trim_start_matches('0').into(), exponent: exponent + shift })
    }
}

/// Numbers are equal if their decimal values are. A text that a double has made inexact stands for
/// that double, but an integer without an exponent is always exact.
fn normalize_number(text: &str) -> serde_json::Result<String> {
    let (sign, magnitude) = text.split_at(usize::from(text.starts_with('-')));
    let mut decimal = Decimal::parse_magnitude(magnitude)?;
    if decimal.digits.is_empty() {
        return Ok("0".into());
    }
    if (decimal.exponent < 0 || magnitude.contains(['e', 'E']))
        && let Some(double) = magnitude.parse::<f64>().ok().filter(|double| double.is_normal())
    {
        let shortest = Decimal::parse_magnitude(&format!("{double:e}"))?;
        let rounded = Decimal::parse_magnitude(&format!("{double:.*e}", DOUBLE_DIGIT_COUNT - 1))?;
        if decimal == shortest || decimal == rounded {
            let is_inexact = shortest.exponent >= 0 && shortest.digits.len() > f64::DIGITS as usize;
            decimal = if is_inexact {
                Decimal::parse_magnitude(&format!("{double:.0}"))?
            } else {
                shortest
            };
        }
    }
    let Decimal { digits, exponent } = decimal;
    Ok(match usize::try_from(exponent) {
        Ok(zero_count @ ..=20) => format!("{sign}{digits}{}", "0".repeat(zero_count)),
        _ => format!("{sign}{digits}e{exponent}"),
    })
}

pub fn normalize_json(value: &RawValue) -> serde_json::Result<String> {
    normalize_nested(value, 0)
}

fn normalize_nested(value: &RawValue, depth: usize) -> serde_json::Result<String> {
    if depth > MAX_DEPTH {
        return Err(serde_json::Error::custom(format!(
            "expected at most {MAX_DEPTH} nested values"
        )));
    }
    let text = value.get();
    match text.as_bytes()[0] {
        b'[' => {
            let items = serde_json::from_str::<Vec<&RawValue>>(text)?.into_iter();
            let items = items.map(|item| normalize_nested(item, depth + 1));
            Ok(format!("[{}]", items.collect::<Result<Vec<_>, _>>()?.join(",")))
        }
        b'{' => {
            let fields = serde_json::from_str::<BTreeMap<String, &RawValue>>(text)?.into_iter();
            let fields = fields
                .map(|(name, item)| Ok(format!("{name:?}:{}", normalize_nested(item, depth + 1)?)));
            Ok(format!("{{{}}}", fields.collect::<serde_json::Result<Vec<_>>>()?.join(",")))
        }
        b'"' => serde_json::to_string(&serde_json::from_str::<String>(text)?),
        b'-' | b'0'..=b'9' => normalize_number(text),
        _ => Ok(text.into()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// VERDICT-71.
    #[test]
    fn texts_are_equal_exactly_within_each_group() {
        let groups: &[&[&str]] = &[
            &["0", "-0", "0.0", "0e9"],
            &["1", "1.0", "10e-1", "0.1E+1"],
            &["-1", "-1.00"],
            &["0.1", "1e-1", "0.10000000000000001"],
            &["0.10000000000000000001"],
            &["9007199254740992", "9007199254740992.0"],
            &["9007199254740993"],
            &["1152921504606846976", "1.152921504606847e+18"],
            &["1152921504606846977"],
            &["1152921504606847000", "1152921504606847000.0"],
            &["1e20", "100000000000000000000"],
            &["100000000000000000001", "100000000000000000001.0"],
            &["100000000000000000002"],
            &["1e23", "100000000000000000000000"],
            &["1e999"],
            &["2e999"],
            &[r#""1""#, r#""\u0031""#],
            &[r#"{"a":[1,null],"b":2}"#, r#"{ "b": 2.0, "a": [1e0, null] }"#],
        ];
        let texts = groups.iter().enumerate().flat_map(|(index, group)| {
            let normalize = |text| normalize_json(serde_json::from_str(text).unwrap()).unwrap();
            group.iter().map(move |text| (index, normalize(text)))
        });
        for (first, second) in texts.clone().flat_map(|it| std::iter::repeat(it).zip(texts.clone()))
        {
            assert_eq!(first.0 == second.0, first.1 == second.1, "{first:?}, {second:?}");
        }
    }
}
