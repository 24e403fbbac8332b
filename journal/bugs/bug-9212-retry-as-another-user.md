# A library paid twice when its token file got another user's token

**A client keeps the user of its first token. It ignores any other user's token in the file, and logs a warning.**

- **Found by** an independent test of the libraries.
- **It showed** in all five, when an operator put a new user's token in the file and revoked the old one. Up to 22 payments ran twice.
- **Cause.** The revocation closed connections with calls in flight. The library logged in as the new user and sent them again, and each user has its own request IDs.
- **Fix.** Such a token counts as a file that is not sound. To end only the calls in flight as unknown was argued, and is not enough: the program then retries or cancels under the same ID, as the manual says, and as the new user.
- **Test.** The conformance suite's `offer_another_user`.
- **Cost.** A program must be restarted to change its user. Until then it is refused, once its own token is revoked.
