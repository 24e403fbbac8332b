# A location took its own fence for a rival's

**A fence is a rival's only if none of this location's requests supersedes it.**

- **Found by** the simulator: `--backups --promotions` seeds 77005237, 77019797, 77038919 and 77043590.
- **How it showed.** `promote` refused at the only location, and went on refusing.
- **Cause.** `follow` judged the map as if its location had no request. The map still had a cancelled fence, or already had a new one, and the record is not renewed during a request.
- **Fix.** If the map is fenced, `follow` reads the location's last request, after the map.
- **Test.** `a_location_does_not_take_its_own_cancelled_fence_for_a_rivals`.
