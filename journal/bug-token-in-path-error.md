# A token in `token_file` appeared in an error

Report: token_in_path_error. An independent tester (a model) found it.

A token that was pasted into `token_file` parsed as a path, and the error for the missing file quoted it. The client file's parser now
rejects a path that holds a token, without quoting it. Test: `token_in_place_of_a_path_is_not_quoted`.
