# The emergency stop reached no executor after `quorate migrate`

See [the same bug after `apply`](bug-stop-fails-after-api-change.md).
