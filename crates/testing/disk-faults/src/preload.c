// Stands between a process and the C library's calls for reading, writing and syncing files. The Rust
// modules beside this file describe the directories by which it is steered.

#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#define PAGE_BYTES 4096

// A fault that silently failed to happen would let a test pass.
static void require(int holds, const char *what) {
  if (!holds) {
    perror(what);
    abort();
  }
}

// Bad sectors.

static int meets_bad_page(int fd, uint64_t at, uint64_t len) {
  const char *directory = getenv("KORE_BAD_SECTORS");
  struct stat file;
  if (!directory || fstat(fd, &file) != 0) return 0;
  char path[PATH_MAX];
  snprintf(path, sizeof path, "%s/%ju-%ju", directory, (uintmax_t)file.st_dev,
           (uintmax_t)file.st_ino);
  int list = open(path, O_RDONLY | O_CLOEXEC), meets = 0;
  if (list < 0) return 0;
  uint64_t byte, end = at + len < (uint64_t)file.st_size ? at + len : (uint64_t)file.st_size;
  while (!meets && read(list, &byte, sizeof byte) == sizeof byte) {
    uint64_t page = byte / PAGE_BYTES * PAGE_BYTES;
    meets = at < end && page < end && at < page + PAGE_BYTES;
  }
  close(list);
  return meets;
}

ssize_t pread(int fd, void *to, size_t len, off_t at) {
  if (meets_bad_page(fd, at, len)) {
    errno = EIO;
    return -1;
  }
  return syscall(SYS_pread64, fd, to, len, at);
}

#ifdef __GLIBC__
ssize_t pread64(int fd, void *to, size_t len, off64_t at) { return pread(fd, to, len, at); }
#endif

// Write caches.

// Opens and locks the list of the file's unsynced writes, or returns -1 if none is kept.
static int lock_writes(int fd, int flags, struct stat *file) {
  const char *directory = getenv("KORE_UNSYNCED");
  if (!directory || fstat(fd, file) != 0 || !S_ISREG(file->st_mode)) return -1;
  char path[PATH_MAX];
  snprintf(path, sizeof path, "%s/%ju-%ju", directory, (uintmax_t)file->st_dev,
           (uintmax_t)file->st_ino);
  int list = open(path, flags | O_WRONLY | O_APPEND | O_CLOEXEC, 0600);
  require(list >= 0 || errno == ENOENT, path);
  while (list >= 0 && flock(list, LOCK_EX) != 0) require(errno == EINTR, "flock");
  return list;
}

static ssize_t unlock(int lock, ssize_t result) {
  int error = errno;
  if (lock >= 0) close(lock);
  errno = error;
  return result;
}

ssize_t pwrite(int fd, const void *from, size_t len, off_t at) {
  struct stat file;
  int list = lock_writes(fd, O_CREAT, &file);
  if (list >= 0) {
    // The descriptor may be for direct writes, or for writes alone.
    char path[64];
    snprintf(path, sizeof path, "/proc/self/fd/%d", fd);
    int plain = open(path, O_RDONLY | O_CLOEXEC);
    size_t bytes = 2 * sizeof(uint64_t) + len;
    uint64_t *entry = calloc(1, bytes);
    require(plain >= 0 && entry && syscall(SYS_pread64, plain, entry + 2, len, at) >= 0, path);
    entry[0] = at, entry[1] = len;
    require(write(list, entry, bytes) == (ssize_t)bytes, "write");
    free(entry);
    close(plain);
  }
  return unlock(list, syscall(SYS_pwrite64, fd, from, len, at));
}

#ifdef __GLIBC__
ssize_t pwrite64(int fd, const void *from, size_t len, off64_t at) {
  return pwrite(fd, from, len, at);
}
#endif

// A sync takes a moment, so that a cut may fall within it.
static void flush_cache(int fd) {
  struct stat file;
  int list = lock_writes(fd, 0, &file);
  if (list < 0) return;
  usleep(random() % 2000);
  require(ftruncate(list, 0) == 0, "ftruncate");
  close(list);
}

// Power cuts.

// Opens and locks the record of what has been synced, or returns -1 if none is kept.
static int lock_record(void) {
  const char *directory = getenv("KORE_SYNCED");
  if (!directory) return -1;
  int record = open(directory, O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  require(record >= 0, directory);
  while (flock(record, LOCK_EX) != 0) require(errno == EINTR, "flock");
  return record;
}

// A second name keeps the inode's number from going to another file.
static void pin(int record, uintmax_t inode, int directory, const char *path) {
  char name[64];
  snprintf(name, sizeof name, "%ju.inode", inode);
  int is_linked = linkat(directory, path, record, name, AT_SYMLINK_FOLLOW) == 0;
  require(is_linked || errno == EEXIST || errno == ENOENT, "linkat");
}

static void copy_bytes(int from, int to) {
  char piece[1 << 14];
  ssize_t len;
  while ((len = read(from, piece, sizeof piece)) > 0) require(write(to, piece, len) == len, "write");
  require(len == 0, "read");
}

static void copy_names(int from, int to, int record) {
  DIR *names = fdopendir(dup(from));
  require(names != NULL, "fdopendir");
  for (struct dirent *entry; (entry = readdir(names));) {
    struct stat file;
    if (entry->d_name[0] == '.' || fstatat(from, entry->d_name, &file, 0) != 0) continue;
    if (S_ISREG(file.st_mode)) pin(record, file.st_ino, from, entry->d_name);
    require(dprintf(to, "%ju %s\n", (uintmax_t)file.st_ino, entry->d_name) > 0, "dprintf");
  }
  closedir(names);
}

static int sync_by(long call, int fd) {
  flush_cache(fd);
  int record = lock_record();
  if (record < 0) return syscall(call, fd);
  char path[64], name[64];
  snprintf(path, sizeof path, "/proc/self/fd/%d", fd);
  struct stat file;
  int from = open(path, O_RDONLY | O_CLOEXEC);
  int draft = openat(record, "draft", O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600);
  require(from >= 0 && draft >= 0 && fstat(from, &file) == 0, "open");
  if (S_ISDIR(file.st_mode)) {
    copy_names(from, draft, record);
  } else {
    pin(record, file.st_ino, AT_FDCWD, path);
    copy_bytes(from, draft);
  }
  // A file with no name left cannot be pinned, and its number may come to be another's.
  snprintf(name, sizeof name, "%ju.synced", (uintmax_t)file.st_ino);
  if (file.st_nlink > 0) require(renameat(record, "draft", record, name) == 0, "renameat");
  close(draft);
  close(from);
  close(record);
  return 0;
}

int fsync(int fd) { return sync_by(SYS_fsync, fd); }

int fdatasync(int fd) { return sync_by(SYS_fdatasync, fd); }

// A listing that ran beside a rename could miss both names.
int rename(const char *from, const char *to) {
  int record = lock_record();
  return unlock(record, renameat(AT_FDCWD, from, AT_FDCWD, to));
}

// A file must not lose its last name between being looked at and being pinned.
int unlink(const char *path) {
  int record = lock_record();
  return unlock(record, unlinkat(AT_FDCWD, path, 0));
}
