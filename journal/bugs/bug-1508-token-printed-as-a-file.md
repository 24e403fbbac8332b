# A token that was given as a file's name was printed

**The command and all five libraries repeated a token that was in `KORE_TOKEN_FILE` or `--token-file`.**

- **Found by:** an independent test of guards.
- **How it showed:** The error for the missing file had the whole token.
- **Cause:** The error names the path.
- **Fix:** A path that has the form of a token is left out of the error.
- **Cost:** None.
- **Test:** `a_token_that_is_given_as_a_files_name_is_not_printed`, and one in each library.
