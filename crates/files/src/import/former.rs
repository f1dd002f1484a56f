//! A file's values as releases before 0.4.0 read them. Their digest is the only name under which
//! those releases stored a file of one part.

use daybook_value::{Context, Type, Value, text};

use super::error::ImportError;
use super::parts::{COPY_HEADER, Converter};
use super::rows::Row;

/// Those releases read these as SQL does, whatever the options said, and a blank as NULL.
fn was_read_as_sql(ty: Type) -> bool {
    let is_text = matches!(ty, Type::Bpchar(_) | Type::Name | Type::Char);
    let has_numbers = matches!(ty, Type::Float4 | Type::Float8 | Type::Time(_) | Type::Interval);
    is_text || has_numbers || ty.is_array()
}

/// For a file of one part. `None` if it has no such column, or if they would have refused it.
pub fn digest(converter: &Converter) -> Result<Option<String>, ImportError> {
    let readings = &converter.readings;
    if !readings.iter().any(|reading| was_read_as_sql(reading.column.ty)) {
        return Ok(None);
    }
    let (mut data, mut is_refused) = (COPY_HEADER.to_vec(), false);
    let read_again = |row: &Row<'_>, values: &[Value]| {
        let mut values = values.to_vec();
        for (value, reading) in values.iter_mut().zip(readings) {
            let ty = reading.column.ty;
            if was_read_as_sql(ty) {
                let field = row.text(reading.place).filter(|field| !field.trim().is_empty());
                let read = field.map(|field| text::parse(ty, field, &Context::default()));
                is_refused |= matches!(read, Some(Err(_)));
                *value = read.and_then(Result::ok).unwrap_or_default();
            }
        }
        converter.encode(&values, &mut data);
        Ok(())
    };
    converter.convert::<ImportError>(None, read_again, |_| Ok(()))?;
    Ok((!is_refused).then(|| converter.close(&mut data)))
}
