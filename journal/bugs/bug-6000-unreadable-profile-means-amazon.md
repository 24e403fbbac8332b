# An AWS profile that Kore could not read meant Amazon

**Requests for another S3 server went to Amazon if the profile was damaged, misspelt, or written in another legal way.**

- **Found by** a second reader of the change.
- **Cause.** Every failure to read counted as "no endpoint": a syntax error, a byte that is not UTF-8, a missing `AWS_CONFIG_FILE`, or an unknown `AWS_PROFILE`. `[profile default]`, quoted names, keys in capitals and a byte-order mark were not understood. A damaged credentials file likewise led to the machine's role.
- **Fix.** Opening the store fails, unless variables or the URL make the profile needless. A file in a home that does not exist or may not be entered still counts as empty, as it does for AWS's tools.
- **Test.** `a_profile_that_cannot_be_read_is_not_taken_for_amazon`, `every_spelling_of_a_profile_names_its_endpoint`. Neither sends a request.
