//! A list that grows without moving what it holds, which for a million channels would hold up updates for 20 ms.

use std::ops::{Index, IndexMut};

const CHUNK: usize = 4096;

#[derive(Clone, Debug)]
pub struct Chunked<T>(Vec<Vec<T>>);

impl<T> Chunked<T> {
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn len(&self) -> usize {
        self.0.last().map_or(0, |last| (self.0.len() - 1) * CHUNK + last.len())
    }

    pub fn push(&mut self, item: T) {
        match self.0.last_mut() {
            Some(last) if last.len() < CHUNK => last.push(item),
            _ => self.0.push(vec![item]),
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.0.iter().flatten()
    }
}

impl<T> Default for Chunked<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T> Index<usize> for Chunked<T> {
    type Output = T;

    fn index(&self, place: usize) -> &T {
        &self.0[place / CHUNK][place % CHUNK]
    }
}

impl<T> IndexMut<usize> for Chunked<T> {
    fn index_mut(&mut self, place: usize) -> &mut T {
        &mut self.0[place / CHUNK][place % CHUNK]
    }
}

impl<T> FromIterator<T> for Chunked<T> {
    fn from_iter<I: IntoIterator<Item = T>>(items: I) -> Self {
        let mut list = Self::default();
        items.into_iter().for_each(|item| list.push(item));
        list
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_keeps_order_and_no_growth_moves_more_than_a_chunk() {
        let count = 3 * CHUNK + 5;
        let list: Chunked<_> = (0..count).collect();
        assert!(list.len() == count && list.iter().copied().eq(0..count));
        assert!((0..count).all(|place| list[place] == place));
        assert!(list.0.iter().all(|chunk| chunk.len() <= CHUNK));
    }
}
