//! One page, in memory and as it is stored.
//!
//! It lists its *shapes*, which are records with zero for their place and numbers. A cell names a shape,
//! and has the numbers.

use std::iter::{repeat_n, zip};

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::Paged;
use super::shelf::Found;
use crate::state::thresholds::page_size;

/// Keeps a page small where each bundle has another run. A record of any further shape has its own key.
const MAX_SHAPES: u64 = 12;

/// The kinds of cells. Each later one is the next shape.
const ABSENT: usize = 0;
const OWN: usize = 1;
const FIRST_SHAPE: usize = 2;

pub type Numbers = [u64; 3];

#[derive(Clone, Copy, Default, PartialEq)]
struct Cell {
    kind: usize,
    numbers: Numbers,
    is_bare: bool,
}

pub enum Entry<T> {
    Absent,
    /// It has a record of its own.
    Own,
    Light(Found<T>),
}

#[derive(Clone, Deserialize)]
#[serde(try_from = "StoredPage<T>", bound = "T: Paged")]
pub struct Page<T> {
    shapes: Vec<T>,
    /// Those beyond are absent.
    cells: Vec<Cell>,
}

#[derive(Serialize, Deserialize)]
pub struct StoredPage<T> {
    shapes: Vec<T>,
    cells: PageCells,
}

/// By column. Each pair is a difference from the value before, and how many cells in a row have it.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct PageCells {
    kinds: Vec<(i64, usize)>,
    /// Only of the cells that name a shape. Zeros at the end are left out.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    numbers: Vec<Vec<(i64, usize)>>,
    /// Likewise, 1 for each that is [bare](super::loans).
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    bare: Vec<(i64, usize)>,
}

impl<T> Default for Page<T> {
    fn default() -> Self {
        Self { shapes: Vec::new(), cells: Vec::new() }
    }
}

fn offset(place: u64) -> usize {
    (place % page_size()) as usize
}

impl<T: Paged> Page<T> {
    fn cell(&self, place: u64) -> Cell {
        self.cells.get(offset(place)).copied().unwrap_or_default()
    }

    pub fn is_own(&self, place: u64) -> bool {
        self.cell(place).kind == OWN
    }

    pub fn is_bare(&self, place: u64) -> bool {
        self.cell(place).is_bare
    }

    pub fn get(&self, place: u64) -> Entry<T> {
        match self.cell(place) {
            Cell { kind: ABSENT, .. } => Entry::Absent,
            Cell { kind: OWN, .. } => Entry::Own,
            Cell { kind, numbers, is_bare } => {
                let mut record = self.shapes[kind - FIRST_SHAPE].clone();
                record.relocate(place, numbers);
                Entry::Light(Found { record, is_bare })
            }
        }
    }

    pub fn clear(&mut self, place: u64) {
        let at = offset(place);
        self.cells.resize(self.cells.len().max(at + 1), Cell::default());
        self.cells[at] = Cell::default();
    }

    /// Says whether the page has taken it. If not, it needs a key of its own.
    pub fn set(&mut self, place: u64, record: &T, is_bare: bool) -> bool {
        self.clear(place);
        let light = record.numbers().and_then(|numbers| {
            let mut shape = record.clone();
            shape.relocate(0, Numbers::default());
            Some(Cell { kind: self.kind_of(shape)?, numbers, is_bare })
        });
        self.cells[offset(place)] = light.unwrap_or(Cell { kind: OWN, ..Cell::default() });
        debug_assert!(!matches!(self.get(place), Entry::Light(it) if it.record != *record));
        light.is_some()
    }

    /// None if the shape is new, and there is no room for it.
    fn kind_of(&mut self, shape: T) -> Option<usize> {
        if let Some(known) = self.shapes.iter().rposition(|it| *it == shape) {
            return Some(FIRST_SHAPE + known);
        }
        let most = MAX_SHAPES.min(page_size() / 2) as usize;
        if self.shapes.len() >= most {
            self.drop_unused_shapes();
        }
        (self.shapes.len() < most).then(|| {
            self.shapes.push(shape);
            FIRST_SHAPE + self.shapes.len() - 1
        })
    }

    fn drop_unused_shapes(&mut self) {
        for kind in (FIRST_SHAPE..FIRST_SHAPE + self.shapes.len()).rev() {
            if self.cells.iter().all(|it| it.kind != kind) {
                self.shapes.remove(kind - FIRST_SHAPE);
                self.cells.iter_mut().for_each(|it| it.kind -= usize::from(it.kind > kind));
            }
        }
    }

    /// None if it has no record.
    pub fn into_stored(mut self) -> Option<StoredPage<T>> {
        self.drop_unused_shapes();
        let cells = &self.cells[..=self.cells.iter().rposition(|it| it.kind != ABSENT)?];
        let light = || cells.iter().filter(|it| it.kind >= FIRST_SHAPE);
        let column = |at| pack(light().map(|it| it.numbers[at]));
        let mut numbers = (0..Numbers::default().len()).map(column).collect_vec();
        while numbers.pop_if(|column| column.iter().all(|it| it.0 == 0)).is_some() {}
        let bare = pack(light().map(|it| it.is_bare.into()));
        let bare = if light().any(|it| it.is_bare) { bare } else { Vec::new() };
        let kinds = pack(cells.iter().map(|it| it.kind as u64));
        Some(StoredPage { shapes: self.shapes, cells: PageCells { kinds, numbers, bare } })
    }
}

impl<T> TryFrom<StoredPage<T>> for Page<T> {
    type Error = &'static str;

    fn try_from(StoredPage { shapes, cells }: StoredPage<T>) -> Result<Self, Self::Error> {
        let PageCells { kinds, numbers, bare } = cells;
        let kinds = unpack(&kinds).take(page_size() as usize + 1);
        let mut cells = kinds.map(|it| Cell { kind: it as usize, ..Cell::default() }).collect_vec();
        let light = cells.iter().filter(|it| it.kind >= FIRST_SHAPE).count();
        if cells.len() as u64 > page_size()
            || cells.iter().any(|it| it.kind >= FIRST_SHAPE + shapes.len())
            || numbers.len() > Numbers::default().len()
            || numbers
                .iter()
                .chain([&bare])
                .filter(|it| !it.is_empty())
                .any(|column| unpack(column).take(light + 1).count() != light)
        {
            return Err("its cells do not fit the page");
        }
        for (at, column) in numbers.iter().enumerate() {
            let light = cells.iter_mut().filter(|it| it.kind >= FIRST_SHAPE);
            zip(light, unpack(column)).for_each(|(cell, number)| cell.numbers[at] = number);
        }
        let light = cells.iter_mut().filter(|it| it.kind >= FIRST_SHAPE);
        zip(light, unpack(&bare)).for_each(|(cell, bare)| cell.is_bare = bare == 1);
        Ok(Self { shapes, cells })
    }
}

fn pack(values: impl Iterator<Item = u64>) -> Vec<(i64, usize)> {
    let steps = values.scan(0, |last, it: u64| Some(it.wrapping_sub(std::mem::replace(last, it))));
    steps.dedup_with_count().map(|(times, step)| (step.cast_signed(), times)).collect()
}

fn unpack(column: &[(i64, usize)]) -> impl Iterator<Item = u64> {
    column.iter().flat_map(|&(step, times)| repeat_n(step, times)).scan(
        0,
        |last: &mut u64, step| {
            *last = last.wrapping_add_signed(step);
            Some(*last)
        },
    )
}
