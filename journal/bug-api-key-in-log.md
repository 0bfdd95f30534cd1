# A provider's API key reached the log

**Found by** an independent tester (a model). A key that a provider quoted reached the log and `status` if the URL had it percent-encoded or as the user name.

**Cause.** Only whole words of the encoded path, query and password were redacted.

**Fix.** A message loses every run of six characters, in any case, that occurs in the path, the query, the credentials or a header, encoded or
decoded, or in the Basic authorization. That covers a key that is quoted in part. A simulation's error is redacted too.

**Tests.** Those of `solana/redaction.rs`.
