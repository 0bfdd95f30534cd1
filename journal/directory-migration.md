# Converting the cluster directory

## The problem

Four releases left four layouts of the operator's directory. The executors' files could differ, because operators edited them one by one.
Certificates of early releases could not be revoked, and only a second file, `ca-strict.pem`, rejected them.

## The decision

`quorate migrate` reads the old files, writes a whole new directory with the code of `init`, and then exchanges the two by renames.

| Question | Options | Choice |
| --- | --- | --- |
| Keep the authority? | Keep it and hand out `ca-strict.pem`; replace it | Replace it. The cluster stops anyway, and one `ca.pem` then rejects every earlier certificate. Bots need the new file. |
| Differing limits? | An error; the majority's; the strictest | The strictest, with a note for each difference. A majority's limit was the one in force, but a file that was cut has no limit at all, and three can be cut. |
| Differing tokens? | The union; the intersection | The intersection. A token that one file lacks may have been revoked. |
| Edit in place? | Yes; keep the old files | Keep them in `before-0.5.0/`. The old release can start until the executors convert their data, and `--undo` puts them back. |

`migrate_command.rs` kills the command after growing delays, and also constructs the state after each rename, because a kill rarely falls between two.
A second migration after `--undo` keeps the record payer, because the operator may have funded it.
