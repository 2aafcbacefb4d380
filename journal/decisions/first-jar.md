# The first jar

## Problem

The first jar of a run added 60 and 120 ms to its window's p99 on 40 machines, and 6 to 9 ms on four hosts. Later swaps added much less.
