#![allow(unused)]
/// A `jsonb` document.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Json {
    Null,
}
impl Json {
    pub(crate) fn heap_bytes(&self) -> usize {
        todo!()
    }
    pub(crate) fn cmp_documents(&self, other: &Self) -> std::cmp::Ordering {
        todo!()
    }
}
impl std::fmt::Display for Json {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        todo!()
    }
}
