# A store's errors showed secrets

**A session token that the store repeated, or a password in its endpoint, reached logs, messages and the cluster's status.**

- **Found by:** an independent test of guards.
- **How it showed:** `kore cluster status` had the token, and `kore backup list` the password.
- **Cause:** An error had the request's URL and the whole body of the answer.
- **Fix:** Only an error's code and message are kept, without the token. An endpoint with a login is refused.
- **Cost:** An error no longer has S3's request ID.
- **Test:** `a_session_token_that_a_store_repeats_is_not_printed` and `a_password_in_a_stores_endpoint_is_not_printed`.
