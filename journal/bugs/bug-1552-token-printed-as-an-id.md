# A token that was given in place of its ID was printed

**`kore user revoke-token` repeated such a token in its error, and the token was still valid.**

- **Found by:** an independent test of the guards' fixes.
- **How it showed:** The error began with `invalid value`, and had the whole token.
- **Cause:** The parser of arguments repeats any value that it refuses.
- **Fix:** The command parses the ID itself.
- **Cost:** A malformed ID is reported only once the command has connected.
- **Test:** `a_token_that_is_given_in_place_of_its_id_is_not_printed`.
