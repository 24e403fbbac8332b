# The map outgrew what a client can read

**The settings of all topics together are at most 4 MiB.**

## How it showed

A user with `admin` on a prefix created 8,400 streams, each with a kilobyte of settings. The cluster's description passed 16 MiB, so no client
could connect, and root could not undo it.

## The cause

Each stream's settings were bounded, but not their sum, and the bound left out most of what a short setting takes in Protobuf.

## The fix

From cluster version 3, a change that would take the sum over 4 MiB is refused as `too_large` when it is applied. Each setting counts for 16 bytes more than its text.
Settings may always shrink.

## The test

`the_settings_of_all_topics_together_are_bounded`, in the control crate's `rules.rs`.

## The cost

With 10,000 streams, each has room for about ten settings.
