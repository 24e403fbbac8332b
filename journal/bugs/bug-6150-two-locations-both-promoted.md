# The standbys of two locations are both promoted

**Fixed. Two planned switches at two locations both succeeded, and both sites committed.**

- **Found by** a second reading of [the site lease](../site-lease.md).
- **How it showed.** Each `promote` said that nothing was lost.
- **Cause.** The locations share no store, and each had a fence of its own.
- **Fix.** Only [the location that is first in the map](../site-lease.md#several-locations) is promoted with no operator's word.
- **Test.** `of_two_locations_the_later_is_promoted_only_on_an_operators_word`, and the one after it.
