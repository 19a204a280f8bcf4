//! Parses JSON numbers, and refuses one whose digits its type would change.

use crate::json::Json;

/// The largest integer that a number with a fraction or an exponent may spell. Above it, the text
/// probably comes from a program that has already rounded the integer.
const MAX_SAFE_INTEGER: f64 = ((1_u64 << 53) - 1) as f64;
/// JavaScript prints every digit of a smaller integer.
const MIN_EXPONENTIAL_INTEGER: f64 = 1e21;
/// No `f64` has more significant digits.
const MAX_DIGIT_COUNT: usize = 767;

/// The magnitude `digits` × 10^`exponent`. `digits` has no leading or trailing zeros.
#[derive(PartialEq)]
struct Decimal {
    digits: String,
    exponent: i64,
}

impl Decimal {
    /// `text` is a JSON number.
    fn parse(text: &str) -> Option<Self> {
        let (mantissa, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
        let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
        let all_digits = [whole, fraction].concat();
        let padded_digits = all_digits.trim_start_matches(['-', '0']);
        let digits = padded_digits.trim_end_matches('0').to_owned();
        let shift = (padded_digits.len() - digits.len()) as i64 - fraction.len() as i64;
        let exponent =
            if digits.is_empty() { 0 } else { exponent.parse::<i32>().ok()? as i64 + shift };
        Some(Self { digits, exponent })
    }

    /// Returns the shortest decimal that parses to `number`.
    fn from_f64(number: f64) -> Option<Self> {
        Self::parse(&format!("{number:e}"))
    }
}

/// Returns the nearest `f64`, if `text` is its shortest form or its value rounded to as many digits.
pub(crate) fn parse_f64(text: &str) -> Option<f64> {
    let number = text.parse::<f64>().ok().filter(|number| number.is_finite())?;
    let typed = Decimal::parse(text).filter(|typed| typed.digits.len() <= MAX_DIGIT_COUNT)?;
    let precision = typed.digits.len().saturating_sub(1);
    let is_held = typed == Decimal::from_f64(number)?
        || typed == Decimal::parse(&format!("{number:.precision$e}"))?;
    is_held.then_some(number)
}

/// Returns the nearest `f32`, if it is exact or rounds to the digits of `text`. Every digit of an
/// integer counts, as far as JavaScript prints them.
pub(crate) fn parse_f32(text: &str) -> Option<f32> {
    let double = parse_f64(text)?;
    let single =
        text.parse::<f32>().ok().filter(|single| single.is_finite() && *single == double as f32)?;
    if f64::from(single) == double {
        return Some(single);
    }
    let mantissa = text.split(['e', 'E']).next()?;
    let digit_count = match mantissa.contains('.') {
        true => mantissa.replace('.', "").trim_start_matches(['-', '0']).len(),
        false => Decimal::parse(text)?.digits.len(),
    };
    let is_integer = double.fract() == 0.0 && double.abs() < MIN_EXPONENTIAL_INTEGER;
    (!is_integer && round_half_up(single.abs(), digit_count)? == double.abs()).then_some(single)
}

/// Rounds to `digit_count` significant digits like JavaScript's `toPrecision`.
fn round_half_up(number: f32, digit_count: usize) -> Option<f64> {
    // No `f32` has more digits, so this text is exact.
    let exact = format!("{number:.120e}").replace('.', "");
    let (digits, exponent) = exact.split_once('e')?;
    let rounded = (digits.get(..=digit_count)?.parse::<u128>().ok()? + 5) / 10;
    format!("{rounded}e{}", exponent.parse::<i64>().ok()? + 1 - digit_count as i64).parse().ok()
}

/// Returns whether a number or a decimal string is negative, and its magnitude.
pub(crate) fn parse_integer(value: Json) -> Option<(bool, u128)> {
    let text = value.get_text();
    if text.starts_with('"') {
        return parse_digits(&value.parse::<String>()?);
    }
    parse_digits(text).or_else(|| {
        let number = parse_f64(text)?;
        let is_integer = Decimal::parse(text)?.exponent >= 0 && number.abs() <= MAX_SAFE_INTEGER;
        is_integer.then(|| (number < 0.0, number.abs() as u128))
    })
}

fn parse_digits(text: &str) -> Option<(bool, u128)> {
    let digits = text.strip_prefix('-').unwrap_or(text);
    let magnitude = digits.parse().ok().filter(|_| !digits.starts_with('+'))?;
    Some((digits.len() < text.len(), magnitude))
}
