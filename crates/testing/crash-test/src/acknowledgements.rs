//! Turns what a workload has printed to its terminal into lines of text.

const BELL: u8 = 0x07;
const SHIFT_OUT: u8 = 0x0e;
const SHIFT_IN: u8 = 0x0f;
const ESCAPE: u8 = 0x1b;

/// Returns the length of the control sequence of ECMA-48, such as a colour, with which `text` begins.
fn measure_control_sequence(text: &[u8]) -> Option<usize> {
    let (prefix_length, first_final_byte) = match text {
        [SHIFT_OUT | SHIFT_IN, ..] => return Some(1),
        [ESCAPE, b']', rest @ ..] => {
            let length = rest.iter().position(|byte| [BELL, ESCAPE, b'\n'].contains(byte))?;
            // The other terminator is a sequence of its own.
            return Some(2 + length + usize::from(rest[length] == BELL));
        }
        [ESCAPE, b'[', ..] => (2, 0x40),
        [ESCAPE, ..] => (1, 0x30),
        _ => return None,
    };
    let rest = &text[prefix_length..];
    let count = rest.iter().take_while(|byte| (0x20..first_final_byte).contains(*byte)).count();
    (first_final_byte..0x7f).contains(rest.get(count)?).then_some(prefix_length + count + 1)
}

/// Returns the whole `output` of a workload without control sequences, and with a newline after an
/// unterminated last line. Converts each of the ascending `lengths` of its prefixes.
pub fn normalize_output<'a>(
    output: &[u8],
    lengths: impl Iterator<Item = &'a mut usize>,
) -> Vec<u8> {
    let (mut text, mut index) = (Vec::with_capacity(output.len()), 0);
    let mut convert_length = |length| {
        while index < length {
            let skipped_count = measure_control_sequence(&output[index..]);
            text.extend(skipped_count.is_none().then_some(output[index]));
            index += skipped_count.unwrap_or(1);
        }
        text.len()
    };
    let mut lengths = Vec::from_iter(lengths);
    lengths.iter_mut().for_each(|length| **length = convert_length(**length));
    convert_length(output.len());
    let last_line = text.rsplit(|byte| *byte == b'\n').next().unwrap_or_default();
    if !last_line.trim_ascii().is_empty() {
        // The line was complete with its last byte.
        lengths.into_iter().filter(|length| **length == text.len()).for_each(|it| *it += 1);
        text.push(b'\n');
    }
    text
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn colours_are_removed_and_the_last_line_ends_with_its_last_byte() {
        let mut lengths = [0, 3, 12, 13, 14, 18];
        let text = normalize_output(b"\x1b[0;39m1\x1b[m\nok\x1b[0m", lengths.iter_mut());
        assert_eq!((&text[..], lengths), (&b"1\nok\n"[..], [0, 0, 2, 3, 5, 5]));
        let output = b"\x1b]0;title\x07a\x1b(B\x0f\x1b]8;;link\x1b\\b\n";
        assert_eq!(normalize_output(output, [].into_iter()), b"ab\n");
        assert_eq!(normalize_output(b"\x1b\n\r", [].into_iter()), b"\x1b\n\r");
    }
}
