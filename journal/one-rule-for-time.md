# One rule for time

**A lifetime ages only by time that a monotonic clock has measured since its request arrived. A user's key also ages by a stop of all
machines that is believed. The check of a leader's time runs beside a batch's Prepares, and not before each entry.**
