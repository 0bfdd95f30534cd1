# A second version is signed while the first might land (open)

**Found by** reading the brief against the design. An executor signs every request that it builds, and only withholds the bytes. They stay in its memory, and
only a digest leaves it, so they cannot land. A minority also answers `pending` rather than `refused`.

**Why it stays.** An executor that gets a request cannot know that three others are certifying another one for the id. Agreeing on the request before anybody signs adds a
delay between regions: by a reviewer's (a model's) estimate, 116 ms instead of 76 from Tokyo with all five up, and 150 ms or more without us-east. That was not built or measured. Signing only after a certificate of the unsigned message would send bytes that no quorum has matched. A minority cannot
tell a dead majority from one that has landed the id, so its `refused` could be false.

**Test.** `known_issue_executor_signs_a_version_while_another_can_land`.
