//! The textual expansions of a scenario file: matrices, their parameters, and ranges.

/// Limits the rows of a file's matrix and the repetitions of a line.
const MAX_EXPANSION_COUNT: usize = 20_000;

/// The name and the value of each parameter.
pub type Row = Vec<(String, String)>;

/// One `matrix` declaration.
pub struct Matrix {
    names: Vec<String>,
    rows: Vec<Row>,
}

impl Matrix {
    /// Parses `NAME = VALUE | VALUE`, or the header `NAME | NAME` of a table.
    pub fn parse_declaration(text: &str) -> Result<Self, String> {
        let (names, values) = text.split_once('=').unwrap_or((text, ""));
        let mut matrix = Self { names: split_cells(names), rows: Vec::new() };
        let is_name = |name: &String| !name.is_empty() && name.chars().all(is_name_character);
        if matrix.names.is_empty() || !matrix.names.iter().all(is_name) {
            return Err(format!(
                "expected `matrix NAME = VALUE | VALUE` or `matrix NAME | NAME`, found `{}`",
                text.trim()
            ));
        }
        for value in split_cells(values) {
            match value.strip_prefix("subsets(").and_then(|rest| rest.strip_suffix(')')) {
                Some(items) => {
                    list_subsets(items)?.iter().try_for_each(|subset| matrix.add_row(subset))?
                }
                None => matrix.add_row(&value)?,
            }
        }
        Ok(matrix)
    }

    pub fn add_row(&mut self, text: &str) -> Result<(), String> {
        let cells = split_cells(text);
        if cells.len() != self.names.len() || cells.iter().any(String::is_empty) {
            let (names, text) = (self.names.join(" | "), text.trim());
            return Err(format!("expected one value for each of `{names}`, found `{text}`"));
        }
        self.rows.push(self.names.iter().cloned().zip(cells).collect());
        Ok(())
    }

    /// Combines each of `rows` with each own row, whose values may use the earlier parameters.
    pub fn multiply_rows(&self, rows: &[Row]) -> Result<Vec<Row>, String> {
        check_count("matrix rows", rows.len() * self.rows.len())?;
        let pairs = rows.iter().flat_map(|row| self.rows.iter().map(move |own| (row.clone(), own)));
        let combine_rows = |(mut row, own): (Row, &Row)| {
            for (name, value) in own {
                if row.iter().any(|(earlier, _)| earlier == name) {
                    return Err(format!("the parameter `{name}` is declared twice"));
                }
                row.push((name.clone(), substitute_parameters(value, &row)?));
            }
            Ok(row)
        };
        pairs.map(combine_rows).collect()
    }
}

/// Replaces each `$NAME`.
pub fn substitute_parameters(text: &str, row: &Row) -> Result<String, String> {
    let mut parts = text.split('$');
    let mut result = parts.next().unwrap_or_default().to_owned();
    for part in parts {
        let (name, rest) = part
            .split_at(part.find(|character| !is_name_character(character)).unwrap_or(part.len()));
        let Some((_, value)) = row.iter().find(|(declared, _)| declared == name) else {
            let names: Vec<_> = row.iter().map(|(name, _)| name).collect();
            return Err(format!("unknown parameter `${name}`; the matrix declares {names:?}"));
        };
        result.extend([value, rest]);
    }
    Ok(result)
}

/// Repeats `text` for each number of its ranges `{FIRST..LAST}`, which advance together.
pub fn expand_ranges(text: &str) -> Result<Vec<String>, String> {
    let mut parts = text.split('{');
    let mut lines = vec![parts.next().unwrap_or_default().to_owned()];
    for (index, part) in parts.enumerate() {
        let parse_range = || {
            let (range, rest) = part.split_once('}')?;
            let (first, last) = range.split_once("..")?;
            Some((first.parse::<u32>().ok()?..=last.parse().ok()?, rest))
        };
        let (range, rest) =
            parse_range().ok_or(format!("expected a range such as {{1..10}}, found `{{{part}`"))?;
        let count = range.clone().count();
        check_count("numbers in a range", count)?;
        if index == 0 {
            lines = vec![lines[0].clone(); count];
        } else if count != lines.len() {
            return Err(format!(
                "expected ranges of one length, found {} and {count}",
                lines.len()
            ));
        }
        lines.iter_mut().zip(range).for_each(|(line, number)| *line += &format!("{number}{rest}"));
    }
    Ok(lines)
}

pub fn is_name_character(character: char) -> bool {
    character.is_ascii_alphanumeric() || character == '_'
}

fn split_cells(text: &str) -> Vec<String> {
    text.trim().split_terminator('|').map(|cell| cell.trim().to_owned()).collect()
}

/// Returns every non-empty subset of the comma-separated `items`.
fn list_subsets(items: &str) -> Result<Vec<String>, String> {
    let mut subsets: Vec<String> = Vec::new();
    for item in items.split(',').map(str::trim) {
        let extended: Vec<_> = subsets.iter().map(|subset| format!("{subset},{item}")).collect();
        subsets.push(item.to_owned());
        subsets.extend(extended);
        check_count("subsets", subsets.len())?;
    }
    Ok(subsets)
}

fn check_count(description: &str, count: usize) -> Result<(), String> {
    if (1..=MAX_EXPANSION_COUNT).contains(&count) {
        return Ok(());
    }
    Err(format!("expected 1 to {MAX_EXPANSION_COUNT} {description}, found {count}"))
}
