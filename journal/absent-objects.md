# When is an object absent?

**In a directory, only if the request has found the marker through the same descriptor, and a listing lacks the name. Otherwise the request fails.**

## The problem

A promotion rests on absence: of a request, a seat, a later restore point. A directory gave two false answers. An unmounted volume reads as empty ([9404](bugs/bug-9404-flickering-volume-lowers-the-cut.md)), and a network mount remembers failed look-ups ([9400](bugs/bug-9400-cached-absence-renews-the-lease.md)).
The code read twice, with a known object in between. The simulator kept its faults 40 requests apart, so that was enough there.

## The options

They were compared by argument.

| option | why not |
|---|---|
| Read more often | It only lowers the odds. |
| A listing that must show a known object | A directory's listing is one look-up for each name, so it can lose only the newest. |
| An object that says "no request", which `promote` overwrites | The first guess. One write beneath the mount leaves a false answer for good, and seats and points would each need their own. |
| Each grant takes a new name by a conditional write | Sound on any mount, but it makes 43,000 objects a day, and deleting one frees its name for a stale `promote`. |
| Hold the directory open for good | Nobody could unmount the volume, and a stale handle would never heal. |
| **Hold it for each request, and check absence by the listing** | Chosen. It covers every caller, with no change of format. |

## How it works

`Volume`, in `kore-objects`, opens the directory, finds the marker, and sends the request through `/proc/self/fd`. A lazy unmount then changes nothing, and any other fails as busy.
Until a process has seen the marker, any directory will do, so `backup init` and the refusal of an unmarked directory are as before.

A listing is fresh where a look-up is not: FUSE caches none by default, and NFS revalidates a directory that is opened, unless it is mounted with `nocto`. If the name is listed, a link that must fail makes the kernel look it up again.

## What stays

The double readings stay, for an S3 server whose own volume is away. Nothing can make that sound, since its false answers are well formed. There `promote` at least never goes below a cut that it or a standby has seen.
The simulator runs both kinds: such a server with calm between its faults, and a directory with none.

## Two seeds that were faults of the check

In `--backups --promotions` seeds 9124662 and 77014925, a decision's write arrived late, and the check compared its cut with points that were stored after it was made. The check now reads the record as soon as a late write has landed. It still requires every point from before the request.
