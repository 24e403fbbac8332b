# A new user read the outcomes of a dropped user of that name

**The map records the names of dropped users. A question under such a name gets an outcome that has values only with `read:table:*`.**

- **Found by** an independent test of users and rights.
- **It showed** when a new user with no rights inspected the old one's chosen ID, and got the row that its batch had read.
- **Cause.** The namespace of IDs is a hash of the user's name, and an inspection needs no right.
- **Fix.** The namespace stays: a new one would make a retry pay twice whenever a user is dropped and created again. An outcome does not name its tables, so only the right to all of them will do. A retry of the batch has its own rights checked, and still gets its values. The names are entries among the users, so backups and standbys have them.
- **Test.** `a_user_that_is_created_again_pays_once_and_sees_no_values_that_it_may_not_read`.
- **Cost.** The rule also holds for the new user's own outcomes. After 10,000 dropped names it holds for every user. Earlier releases recorded no names, so a user that they dropped is not known.
