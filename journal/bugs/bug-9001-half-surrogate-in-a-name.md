# Half a surrogate pair in a name hid a row from filters

**A member's name is decoded only to compare it, and one that cannot be decoded matches no path.**

- **Found by:** an independent test of field conditions.
- **How it showed:** `/amount = 5` did not find `{"amount": 5, "gift \ud83d": "note"}`, and a sum left the row out.
- **Cause:** The parser decoded every name, and failed the whole value at such a one. Indexes use the same reader.
- **Fix:** Names are read as JSON text. Reading them as bytes would have let control characters through.
- **Test:** `half_a_surrogate_pair_in_a_name_hides_no_other_member`.
