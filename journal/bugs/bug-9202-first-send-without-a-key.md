# A first send with no key was ignored

**`Idempotency-First-Sent` without `Idempotency-Key` gets 400.**

- **Found by** an independent test of everyday slips.
- **It showed** as two payments, when a misspelt header or an empty variable left the key out of both sends.
- **Cause.** The node dropped the time, and generated an ID for each copy.
- **Test.** `a_first_send_without_its_key_is_refused`.
- **Also fixed.** The headers were refused before the body had been read, which closed the connection under the caller's next request, in 4 of 6 runs. The body is now read first.
