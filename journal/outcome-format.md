# Outcomes with their ids, labels and block times

## Problem

An outcome had a fixed size and only the hash of its id, so an export could not be joined with a bot's own records. Its time was the local clock of each executor, so an export merged
five copies by their median, and could not be exact after a disk was replaced.

## Decision

An outcome has one slot and that block's timestamp, and the id, label, strategy, token and charge of its request. Directory format 7 stores it as follows.

| Option | Result |
| --- | --- |
| Records of variable length | The offset of a record no longer follows from its sequence number. The index, the parity file, the salvage of damaged segments and the overwrite of the last segment's records all rely on that. |
| A fixed record with room for the longest id and label | Over 400 bytes per outcome, mostly zeros. |
| A second file of request data per segment | Two files must be replaced atomically, and copied together. |
| Records of 128 bytes, and their request data behind them in the same file | Chosen. About 202 bytes with an id of 40 bytes, against 146 before. A full segment is one self-contained file, which a later start can copy as it is. Memory per outcome does not change. |

The manifest has each segment's range of slots and times, so an export and a state transfer skip whole segments. The retention counts from the later of the slot and the pin. Counted from the
pin alone, it could drop a late refusal from a period that an export still took for complete.

## The id on the wire

Every executor needs the id, so the request carries it. Sent plainly beside the key, ids of 32 bytes made the simulator's tests of narrow links fail. The request now has the id in place of the
key, and each link omits the prefix that the id, the label and the strategy share with the previous request.

## Voters are not exported

Two executors can hold different certificates of the same bytes, so `voters` differs between replicas. Agreeing on one would cost a round per landing. An export leaves the field empty; the stream
and `quorate explain` still have it.
