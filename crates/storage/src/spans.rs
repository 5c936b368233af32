//! Sets of row keys.

/// A start key, inclusive, and an end key, exclusive.
pub type KeySpan = (Vec<u8>, Vec<u8>);

/// Returns the keys in both spans, unless there is none.
pub fn intersect_spans(left: &KeySpan, right: &KeySpan) -> Option<KeySpan> {
    let (start, end) = ((&left.0).max(&right.0), (&left.1).min(&right.1));
    (start < end).then(|| (start.clone(), end.clone()))
}

/// Returns the keys that are in one of `spans` and in none of `excluded`, as disjoint spans in key order.
pub fn subtract_spans(spans: Vec<KeySpan>, excluded: Vec<KeySpan>) -> Vec<KeySpan> {
    let mut boundaries = Vec::new();
    for (set_index, set) in [spans, excluded].into_iter().enumerate() {
        let set = set.into_iter().filter(|(start, end)| start < end);
        boundaries.extend(set.flat_map(|(start, end)| [(start, set_index, 1), (end, set_index, -1)]));
    }
    boundaries.sort();
    let (mut depths, mut start, mut result) = ([0; 2], None, Vec::new());
    for group in boundaries.chunk_by(|left, right| left.0 == right.0) {
        group.iter().for_each(|&(_, set_index, change)| depths[set_index] += change);
        if depths[0] > 0 && depths[1] == 0 {
            start.get_or_insert(&group[0].0);
        } else {
            result.extend(start.take().map(|start| (start.clone(), group[0].0.clone())));
        }
    }
    result
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_spans(bounds: &[(u8, u8)]) -> Vec<KeySpan> {
        bounds.iter().map(|&(start, end)| (vec![start], vec![end])).collect()
    }

    #[test]
    fn join_overlapping_spans_and_omit_excluded_keys() {
        let spans = build_spans(&[(8, 12), (1, 3), (2, 5), (5, 6), (7, 7)]);
        let excluded = build_spans(&[(9, 10), (0, 2), (11, 20), (4, 3)]);
        assert_eq!(subtract_spans(spans, excluded), build_spans(&[(2, 6), (8, 9), (10, 11)]));
    }
}
