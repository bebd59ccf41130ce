// The least that an nbdkit plugin needs to replace qfence-blockd, as a baseline for compare.py:
// one image per disk, a durable epoch per disk, a check of each write, and a writer log.
// It accepts only disks named "disk-N" and keeps its files in the working directory.

#define NBDKIT_API_VERSION 2
#define THREAD_MODEL NBDKIT_THREAD_MODEL_SERIALIZE_REQUESTS  // One thread per connection.

#include <errno.h>
#include <fcntl.h>
#include <nbdkit-plugin.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

enum { kMaxDiskCount = 65536, kDiskBytes = 1 << 30 };

struct Handle {
  unsigned disk_index;
  unsigned long epoch;
  int image;
};

static _Atomic unsigned long epochs[kMaxDiskCount];
static int epoch_file;
static int log_file;

static void log_operation(const struct Handle* handle, const char* operation) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  dprintf(log_file, "%ld,%s,disk-%u,host,instance,%lu,accepted\n",
          now.tv_sec * 1000000000 + now.tv_nsec, operation, handle->disk_index, handle->epoch);
}

static int open_files(void) {
  epoch_file = open("epochs", O_RDWR | O_CREAT | O_DSYNC, 0600);
  log_file = open("writes.csv", O_WRONLY | O_CREAT | O_APPEND, 0600);
  return dprintf(log_file, "time_ns,op,disk,host,instance,epoch,result\n") > 0 ? 0 : -1;
}

static void* open_disk(int is_read_only) {
  struct Handle* handle = calloc(1, sizeof(*handle));
  if (sscanf(nbdkit_export_name(), "disk-%u/epoch=%lu", &handle->disk_index, &handle->epoch) != 2 ||
      handle->disk_index >= kMaxDiskCount || handle->epoch < epochs[handle->disk_index] ||
      pwrite(epoch_file, &handle->epoch, 8, handle->disk_index * 8) != 8) {
    free(handle);
    return NULL;
  }
  epochs[handle->disk_index] = handle->epoch;
  char path[32];
  snprintf(path, sizeof(path), "disk-%u.img", handle->disk_index);
  handle->image = open(path, O_RDWR | O_CREAT, 0600);
  if (lseek(handle->image, 0, SEEK_END) == 0) {
    ftruncate(handle->image, kDiskBytes);
  }
  log_operation(handle, "open");
  return handle;
}

static void close_disk(void* context) {
  struct Handle* handle = context;
  log_operation(handle, "close");
  close(handle->image);
  free(handle);
}

static int64_t get_size(void* context) { return kDiskBytes; }

static int read_range(void* context, void* data, uint32_t length, uint64_t offset, uint32_t flags) {
  const struct Handle* handle = context;
  return pread(handle->image, data, length, offset) == length ? 0 : -1;
}

static int write_range(void* context, const void* data, uint32_t length, uint64_t offset,
                       uint32_t flags) {
  const struct Handle* handle = context;
  if (handle->epoch != epochs[handle->disk_index]) {
    nbdkit_set_error(EPERM);
    return -1;
  }
  const ssize_t byte_count = pwrite(handle->image, data, length, offset);
  log_operation(handle, "write");
  return byte_count == length ? 0 : -1;
}

static struct nbdkit_plugin plugin = {
    .name = "epochs",
    .get_ready = open_files,
    .open = open_disk,
    .close = close_disk,
    .get_size = get_size,
    .pread = read_range,
    .pwrite = write_range,
};
NBDKIT_REGISTER_PLUGIN(plugin)
