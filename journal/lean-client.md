# A leaner client

**A call touches fewer of its client's objects, and the rest are loaded together. The kernel's part is TCP's, and stays.**
