# Bug 9614: one 409 from S3 failed a backup

**`OperationAborted` is retried like the other conflict.**

**Found by** an independent test of other systems' faults in the field.

**How it showed.** The backup said that an object existed, which was false.

**Cause.** `object_store` takes any 409 for "exists".

**Fix.** The answer is judged a 503.

**Test.** `a_conditional_write_is_repeated_after_a_conflict`.
