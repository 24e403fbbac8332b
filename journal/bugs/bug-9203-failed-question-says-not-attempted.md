# A malformed question called a committed batch not attempted

**Every error on the two routes for questions says "unknown", whichever layer makes it.**

- **Found by** an independent test of batches over HTTP.
- **It showed** with the wrong method, or a query that is not UTF-8.
- **Cause.** The handlers and the login each rewrote their own errors, and the router's were left.
- **Fix.** The outermost layer marks the request, and the one function that writes an error reads the mark.
- **Test.** `a_question_that_fails_before_its_handler_says_unknown`.
