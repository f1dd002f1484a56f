//! The backslash escapes of the text format.

use daybook_value::Result;

use super::decoder::malformed;

/// The letters for the bytes from 0x08 to 0x0d.
const CONTROLS: &[u8; 6] = b"btnvfr";

/// What `COPY ... TO` writes after a backslash, for a byte that needs one.
pub fn text_escape(byte: u8, delimiter: u8) -> Option<u8> {
    match byte {
        0x08..=0x0d => Some(CONTROLS[usize::from(byte) - 0x08]),
        _ => (byte == b'\\' || byte == delimiter).then_some(byte),
    }
}

/// Reads what follows a backslash. Returns the byte that it stands for, and its own length.
pub fn read_escape(data: &[u8]) -> Result<(u8, usize)> {
    let number = |digits: &[u8], radix, most| {
        let digits = digits.iter().take(most).map_while(|&b| char::from(b).to_digit(radix));
        digits.fold((0, 0), |(value, length), digit| (value * radix + digit, length + 1))
    };
    let (byte, length) = match *data {
        [] => return Err(malformed("the data ends in a backslash")),
        [b'.', ..] => return Err(malformed("the end-of-data marker is not alone on its line")),
        [b'0'..=b'7', ..] => number(data, 8, 3),
        [b'x', digit, ..] if digit.is_ascii_hexdigit() => {
            let (byte, length) = number(&data[1..], 16, 2);
            (byte, length + 1)
        }
        [letter, ..] => {
            let control = CONTROLS.iter().position(|&known| known == letter);
            (control.map_or(letter.into(), |place| 0x08 + place as u32), 1)
        }
    };
    Ok((byte as u8, length))
}
