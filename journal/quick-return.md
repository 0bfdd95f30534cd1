# A quick return after a restart

## Problem

An executor was ready 3 s after a restart at the peak, and after 5 to 11 s on separate machines. It copied the same outcomes
from three peers at 4 MB/s each, and an interrupted copy began again.

## Changes

| Commit | Change |
| --- | --- |
| ba214f3 | The nearest peer sends the outcomes. The others send keys, an eighth of the bytes. A copy stores its position every second, and its connection opens at the start. |
| 0df4589 | A stream has no limit before a queue forms, because TCP's slow start already probes the path. |
| aa91123 | The log and the store open at the same time. |

The changes were not measured separately. Together they gave 1.11, 1.36 and 1.41 s in three runs of
`restart-without-margin.toml` on a busy machine. The second one let jitter fix a very low first rate, which
[link-controller.md](link-controller.md) corrects.
