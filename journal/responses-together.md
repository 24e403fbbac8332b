# Reading responses together

**One task reads all of a thread's links, and prefetches what their responses need in stages.**
