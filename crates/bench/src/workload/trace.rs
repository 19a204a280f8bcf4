//! Recorded bids in CSV form.
//!
//! Exports from real systems are accepted as they are: columns in any order and case, further
//! columns, a byte order mark, quotes, padding, unsorted rows, absolute times, any text as a bidder
//! or auction, decimal amounts, and commas, semicolons or tabs between fields. A first line such as
//! `sep=;` names the delimiter. With a delimiter other than the comma, numbers may have a decimal comma.

use std::collections::{BTreeSet, HashMap};
use std::fs::File;
use std::io::{BufRead, BufReader, Read};
use std::path::Path;

use csv::{ByteRecord, ReaderBuilder, Trim};
use rust_decimal::Decimal;
use rust_decimal::prelude::ToPrimitive;
use veract_examples::market::MESSAGES_PER_BID;
use veract_protocol::SECOND;
use veract_protocol::limits::check_limit;

use super::bids::Bid;
use crate::options::MAX_DURATION_US;
use crate::{BenchError, Result};

const COLUMN_NAMES: [&str; 4] = ["time_us", "bidder", "auction", "amount"];
const MAX_ROW_BYTES: u64 = 1 << 20;
/// The reader holds every row, to sort them.
const MAX_ROW_COUNT: usize = 20_000_000;

#[derive(Debug)]
pub struct Trace {
    /// In ascending time from 0; rows of equal time keep their order. Never empty.
    pub bids: Vec<Bid>,
    pub bidder_count: usize,
    pub auction_count: usize,
    pub busiest_auction_index: usize,
}

struct Row {
    time_us: u64,
    bidder_index: usize,
    auction_index: usize,
    amount: Decimal,
}

/// Numbers names in the order of their first appearance.
#[derive(Default)]
struct NameTable(HashMap<Vec<u8>, usize>);

impl NameTable {
    fn intern_name(&mut self, name: &[u8]) -> usize {
        let next_index = self.0.len();
        self.0
            .get(name)
            .copied()
            .unwrap_or_else(|| *self.0.entry(name.to_vec()).or_insert(next_index))
    }
}

impl Trace {
    /// Reads the bids before `end_us`, after dividing their times by `speed`.
    pub fn read_file(path: &Path, speed: f64, end_us: Option<u64>) -> Result<Self> {
        let trace = File::open(path)
            .map_err(|error| error.to_string())
            .and_then(|file| Self::parse(file, speed, end_us));
        trace.map_err(|cause| {
            BenchError::InvalidInput(format!("cannot read --trace {}: {cause}", path.display()))
        })
    }

    pub fn get_message_count(&self) -> u64 {
        (self.bids.len() * MESSAGES_PER_BID) as u64
    }

    fn parse(input: impl Read, speed: f64, end_us: Option<u64>) -> Result<Self, String> {
        let mut input = BufReader::new(input);
        let delimiter = read_delimiter(&mut input).map_err(|error| error.to_string())?;
        let mut reader = ReaderBuilder::new()
            .delimiter(delimiter)
            .trim(Trim::All)
            .flexible(true)
            .from_reader(input.take(MAX_ROW_BYTES));
        let header = reader.byte_headers().map_err(|error| error.to_string())?;
        let mut parser = RowParser {
            columns: find_columns(header)?,
            field_count: header.len(),
            notation: Notation::new(delimiter),
            bidders: NameTable::default(),
            auctions: NameTable::default(),
        };
        let (mut rows, mut record) = (Vec::new(), ByteRecord::new());
        while reader.read_byte_record(&mut record).map_err(|error| error.to_string())? {
            let line = record.position().map_or(0, csv::Position::line);
            if reader.get_ref().limit() == 0 {
                return Err(format!("line {line}: the row is longer than {MAX_ROW_BYTES} bytes"));
            }
            reader.get_mut().set_limit(MAX_ROW_BYTES);
            if !record.as_slice().is_empty() {
                rows.push(
                    parser.parse_row(&record).map_err(|cause| format!("line {line}: {cause}"))?,
                );
                check_limit("row count", rows.len(), MAX_ROW_COUNT)
                    .map_err(|error| error.to_string())?;
            }
        }
        parser.notation.check_unambiguous()?;
        let bids = convert_rows(rows, speed, end_us)?;
        let mut bid_counts = vec![0_u64; parser.auctions.0.len()];
        bids.iter().for_each(|bid| bid_counts[bid.auction_index] += 1);
        let busiest_auction_index =
            (0..bid_counts.len()).max_by_key(|&index| bid_counts[index]).unwrap_or(0);
        Ok(Self {
            bids,
            bidder_count: parser.bidders.0.len(),
            auction_count: bid_counts.len(),
            busiest_auction_index,
        })
    }
}

/// Consumes a `sep=` directive and returns its delimiter, or else the first comma, semicolon or tab.
fn read_delimiter(input: &mut impl BufRead) -> std::io::Result<u8> {
    let prefix = input.fill_buf()?;
    let line_length = prefix.iter().position(|byte| b"\r\n".contains(byte)).unwrap_or(prefix.len());
    let line =
        prefix[..line_length].strip_prefix("\u{feff}".as_bytes()).unwrap_or(&prefix[..line_length]);
    let line = line.strip_prefix(b"\"").unwrap_or(line);
    match line.split_at_checked(4) {
        Some((key, &[delimiter, ..])) if key.eq_ignore_ascii_case(b"sep=") => {
            // The line break stays, so that errors have the file's line numbers.
            input.consume(line_length);
            Ok(delimiter)
        }
        _ => Ok(prefix.iter().copied().find(|byte| b",;\t".contains(byte)).unwrap_or(b',')),
    }
}

/// Returns the index of each of [`COLUMN_NAMES`].
fn find_columns(header: &ByteRecord) -> Result<[usize; 4], String> {
    let mut columns = [0; 4];
    for (column, name) in columns.iter_mut().zip(COLUMN_NAMES) {
        let index = header.iter().position(|field| field.eq_ignore_ascii_case(name.as_bytes()));
        *column = index.ok_or_else(|| {
            format!("the header has no column {name}; expected {}", COLUMN_NAMES.join(","))
        })?;
    }
    Ok(columns)
}

struct RowParser {
    columns: [usize; 4],
    field_count: usize,
    notation: Notation,
    bidders: NameTable,
    auctions: NameTable,
}

impl RowParser {
    fn parse_row(&mut self, record: &ByteRecord) -> Result<Row, String> {
        // An unquoted `1,200` would otherwise be read as 1.
        if record.iter().skip(self.field_count).any(|field| !field.is_empty()) {
            return Err(format!(
                "{} fields, and the header has {}",
                record.len(),
                self.field_count
            ));
        }
        let fields = self.columns.map(|column| record.get(column).unwrap_or_default());
        if let Some(index) = fields.iter().position(|field| field.is_empty()) {
            return Err(format!("{} is missing", COLUMN_NAMES[index]));
        }
        let [time, bidder, auction, amount] = fields;
        Ok(Row {
            time_us: self
                .notation
                .parse_number("time_us", time)?
                .to_u64()
                .ok_or("time_us exceeds 64 bits")?,
            bidder_index: self.bidders.intern_name(bidder),
            auction_index: self.auctions.intern_name(auction),
            amount: self.notation.parse_number("amount", amount)?.normalize(),
        })
    }
}

/// How a file writes fractions. A file has one decimal separator, so that a thousands separator is
/// not taken for one.
#[derive(Default)]
struct Notation {
    delimiter: u8,
    decimal_separator: Option<char>,
    /// Whether a number shows that `decimal_separator` separates no thousands.
    is_confirmed: bool,
    /// The columns with a number like `950`, and those with one like `1.200`. No format of
    /// decimals writes both.
    integer_columns: BTreeSet<&'static str>,
    padded_columns: BTreeSet<&'static str>,
    /// The first number that has `decimal_separator`.
    example: String,
}

impl Notation {
    fn new(delimiter: u8) -> Self {
        let decimal_separator = (delimiter == b',').then_some('.');
        Self { delimiter, decimal_separator, ..Self::default() }
    }

    /// Refuses a file in which every fraction could also be a number with a thousands separator.
    fn check_unambiguous(&self) -> Result<(), String> {
        // Commas go with decimal points, and semicolons with decimal commas.
        let is_implied =
            matches!((self.delimiter, self.decimal_separator), (b',', _) | (b';', Some(',')))
                && self.integer_columns.is_disjoint(&self.padded_columns);
        match self.decimal_separator.filter(|_| !self.is_confirmed && !is_implied) {
            Some(separator) => Err(format!(
                "{}, and no number shows whether '{separator}' is a thousands separator; export \
                 the numbers without one, or with other than three decimals",
                self.example
            )),
            None => Ok(()),
        }
    }

    fn parse_number(&mut self, column_name: &'static str, field: &[u8]) -> Result<Decimal, String> {
        let text = String::from_utf8_lossy(field);
        let refuse = |expected: &str| format!("{column_name} is '{text:.40}', expected {expected}");
        if let Some((whole, fraction)) = text.split_once(['.', ',']) {
            let separator = char::from(text.as_bytes()[whole.len()]);
            if fraction.contains(['.', ','])
                || *self.decimal_separator.get_or_insert(separator) != separator
            {
                return Err(refuse(
                    "no thousands separator, and one decimal separator in the file",
                ));
            }
            let whole = whole.trim_start_matches('+');
            let may_be_thousands = (1..=3).contains(&whole.len())
                && !whole.starts_with('0')
                && fraction.len() == 3
                && fraction.bytes().all(|byte| byte.is_ascii_digit());
            self.is_confirmed |= !may_be_thousands;
            self.padded_columns.extend(fraction.ends_with('0').then_some(column_name));
            if self.example.is_empty() {
                self.example = format!("{column_name} is '{text:.40}'");
            }
        } else {
            self.integer_columns.insert(column_name);
        }
        let plain_text = text.replace(',', ".");
        let number = plain_text.parse().or_else(|_| Decimal::from_scientific(&plain_text)).ok();
        let number = number.filter(|number| *number >= Decimal::ZERO);
        number.ok_or_else(|| refuse("a number that is not negative"))
    }
}

fn convert_rows(mut rows: Vec<Row>, speed: f64, end_us: Option<u64>) -> Result<Vec<Bid>, String> {
    rows.sort_by_key(|row| row.time_us);
    let first_time_us = rows.first().ok_or("the file has no bids")?.time_us;
    let unit = choose_unit(&rows)?;
    let convert_row = |row: &Row| Bid {
        offset_us: ((row.time_us - first_time_us) as f64 / speed) as u64,
        bidder_index: row.bidder_index,
        auction_index: row.auction_index,
        amount: (row.amount / unit)
            .ceil()
            .to_u64()
            .expect("the unit keeps the total within 64 bits"),
    };
    let is_included = |bid: &Bid| end_us.is_none_or(|end_us| bid.offset_us <= end_us);
    let bids: Vec<_> = rows.iter().map(convert_row).take_while(is_included).collect();
    match bids.last() {
        Some(bid) if bid.offset_us > MAX_DURATION_US => Err(format!(
            "the bids span {} seconds, above the limit of {}; use --trace-speed or --duration",
            bid.offset_us / SECOND,
            MAX_DURATION_US / SECOND
        )),
        _ => Ok(bids),
    }
}

/// Returns the power of ten that one unit of the market stands for: the finest that the amounts
/// use, unless their total would then exceed an escrow agent's balance.
fn choose_unit(rows: &[Row]) -> Result<Decimal, String> {
    let total = rows.iter().try_fold(Decimal::ZERO, |total, row| total.checked_add(row.amount));
    let total = total.ok_or("the sum of the amounts exceeds 96 bits")?;
    let mut unit = Decimal::new(1, rows.iter().map(|row| row.amount.scale()).max().unwrap_or(0));
    while total.checked_div(unit).and_then(|unit_count| unit_count.to_i64()).is_none() {
        unit *= Decimal::TEN;
    }
    Ok(unit)
}

#[cfg(test)]
mod tests {
    use super::*;

    const HEADER: &str = "time_us,bidder,auction,amount\n";

    fn parse_bids(text: &str, speed: f64, end_us: Option<u64>) -> Vec<(u64, usize, usize, u64)> {
        let bids = Trace::parse(text.as_bytes(), speed, end_us).unwrap().bids;
        bids.iter()
            .map(|bid| (bid.offset_us, bid.bidder_index, bid.auction_index, bid.amount))
            .collect()
    }

    #[test]
    fn spreadsheet_export_is_accepted() {
        let text = "\u{feff}Amount, Auction ,note,Bidder,TIME_US\r\n\
            12.50,lot-1,,\"Doe, J\",1700000000000900\r\n\r\n\
            ,,,,\r\n\
            7, lot-2 ,x,bob,1.7e15\r\n\
            0.25,lot-1,,bob,1700000000000900.0";
        assert_eq!(
            parse_bids(text, 1.0, None),
            [(0, 1, 1, 700), (900, 0, 0, 1_250), (900, 1, 0, 25)]
        );
    }

    #[test]
    fn semicolons_and_tabs_separate_fields() {
        for delimiter in [";", "\t"] {
            let text = format!("{HEADER}0,a,x,7\n").replace(',', delimiter);
            assert_eq!(parse_bids(&text, 1.0, None), [(0, 0, 0, 7)]);
        }
    }

    #[test]
    fn decimal_commas_and_a_delimiter_directive_are_accepted() {
        for (directive, delimiter) in
            [("", ";"), ("", "\t"), ("sep=;\r\n", ";"), ("\u{feff}\"SEP=|\"\n", "|")]
        {
            let rows = format!("{directive}{HEADER}0,a,x,12.5\n1.5E+2,a,x,7\n");
            let text = rows.replace(',', delimiter).replace('.', ",");
            assert_eq!(parse_bids(&text, 1.0, None), [(0, 0, 0, 125), (150, 0, 0, 70)], "{text}");
        }
    }

    #[test]
    fn any_row_can_show_that_a_separator_is_decimal() {
        for (delimiter, separator) in [(";", "."), ("\t", "."), ("\t", ",")] {
            for (amount, expected) in [("0.125", 125), ("1000.125", 1_000_125), ("2.5", 2_500)] {
                let rows = format!("{HEADER}0,a,x,1.201\n1,a,x,{amount}\n");
                let text = rows.replace(',', delimiter).replace('.', separator);
                assert_eq!(parse_bids(&text, 1.0, None), [(0, 0, 0, 1_201), (1, 0, 0, expected)]);
            }
        }
    }

    #[test]
    fn delimiter_decides_for_three_decimals_that_are_written_consistently() {
        for (delimiter, separator) in [(",", "."), (";", ",")] {
            for (amounts, expected) in
                [(["2.000", "1.200"], [20, 12]), (["2", "1.201"], [2_000, 1_201])]
            {
                let rows = format!("{HEADER}0,a,x,{}\n1,a,x,{}\n", amounts[0], amounts[1]);
                let text = rows.replace(',', delimiter).replace('.', separator);
                assert_eq!(
                    parse_bids(&text, 1.0, None),
                    [(0, 0, 0, expected[0]), (1, 0, 0, expected[1])]
                );
            }
        }
    }

    #[test]
    fn speed_applies_before_the_duration() {
        let text = format!("{HEADER}0,a,x,1\n1000,a,x,2\n9000,a,x,3\n");
        assert_eq!(parse_bids(&text, 10.0, Some(500)), [(0, 0, 0, 1), (100, 0, 0, 2)]);
    }

    #[test]
    fn amounts_beyond_64_bits_are_scaled_down() {
        let text = format!("{HEADER}0,a,x,50000000000000000000000\n1,a,x,1\n");
        assert_eq!(
            parse_bids(&text, 1.0, None),
            [(0, 0, 0, 5_000_000_000_000_000_000), (1, 0, 0, 1)]
        );
    }

    #[test]
    fn errors_name_the_line_and_column() {
        let cases = [
            (String::new(), "no column time_us"),
            (HEADER.to_owned(), "no bids"),
            (format!("{HEADER}0,a,x,1\n1,a,x,-5\n"), "line 3: amount is '-5'"),
            (format!("{HEADER}soon,a,x,1\n"), "line 2: time_us is 'soon'"),
            (format!("sep=,\n{HEADER}soon,a,x,1\n"), "line 3: time_us is 'soon'"),
            (format!("{HEADER}0,a,x,\"1,200\"\n"), "no thousands separator"),
            (HEADER.replace(',', "\t") + "0\ta\tx\t1,200", "whether ',' is a thousands separator"),
            (HEADER.replace(',', "\t") + "0\ta\tx\t1.200", "whether '.' is a thousands separator"),
            (
                HEADER.replace(',', ";") + "0;a;x;950\n1;a;x;1.200",
                "amount is '1.200', and no number",
            ),
            (format!("{HEADER}0,a,x,950\n1,a,x,1.200"), "amount is '1.200', and no number"),
            (
                HEADER.replace(',', ";") + "0;a;x;1,200\n1;a;x;950",
                "amount is '1,200', and no number",
            ),
            (HEADER.replace(',', ";") + "300.000;a;x;950", "time_us is '300.000', and no number"),
            (HEADER.replace(',', ";") + "0;a;x;1.200.000", "no thousands separator"),
            (HEADER.replace(',', ";") + "0;a;x;2,5\n1;a;x;1.200", "line 3: amount is '1.200'"),
            (format!("{HEADER}0,a\n"), "line 2: auction is missing"),
            (format!("{HEADER}0,a,x,1,200\n"), "line 2: 5 fields"),
            (format!("{HEADER}0,a,x,{}", "1".repeat(2 << 20)), "line 2: the row is longer"),
            (format!("{HEADER}0,a,x,1\n9e12,a,x,2\n"), "--trace-speed"),
        ];
        for (text, expected) in cases {
            let error = Trace::parse(text.as_bytes(), 1.0, None).unwrap_err();
            assert!(error.contains(expected), "{error:?} lacks {expected:?}");
        }
    }
}
