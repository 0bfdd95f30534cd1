# A copy from an older directory restored the retired default

The cause, the fix and the test are in [bug-copy-overwrites-peer-keys.md](bug-copy-overwrites-peer-keys.md).
