//! The times at which calls are reviewed.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

/// A time and a tag.
type Review = (u64, u64);

/// A priority queue. The first reviews of calls with one window come in ascending order, and bypass the heap.
#[derive(Default)]
pub(super) struct ReviewQueue {
    ascending: VecDeque<Review>,
    others: BinaryHeap<Reverse<Review>>,
}

impl ReviewQueue {
    pub fn push(&mut self, review: Review, is_first: bool) {
        if is_first && self.ascending.back().is_none_or(|last| *last <= review) {
            self.ascending.push_back(review);
        } else {
            self.others.push(Reverse(review));
        }
    }

    pub fn peek(&self) -> Option<Review> {
        self.ascending.front().into_iter().chain(self.others.peek().map(|Reverse(review)| review)).min().copied()
    }

    pub fn pop(&mut self) {
        let earliest = self.peek();
        if self.ascending.pop_front_if(|review| Some(*review) == earliest).is_none() {
            self.others.pop();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reviews_leave_in_the_order_of_their_times() {
        let mut queue = ReviewQueue::default();
        for (tag, (time_us, is_first)) in
            (0..).zip([(5, true), (9, false), (7, true), (6, true), (1, false), (7, true)])
        {
            queue.push((time_us, tag), is_first);
        }
        let reviews = Vec::from_iter(std::iter::from_fn(|| queue.peek().inspect(|_| queue.pop())));
        assert_eq!(reviews, [(1, 4), (5, 0), (6, 3), (7, 2), (7, 5), (9, 1)]);
    }
}
