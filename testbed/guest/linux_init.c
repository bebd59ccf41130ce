// The only process of the Linux guest. It writes the records of boot_sector.asm, and powers off when
// the ACPI power button is pressed. Under UEFI, it counts the loss of a UEFI variable or of the TPM's
// state as an error.

#define _GNU_SOURCE
#include <arpa/inet.h>
#include <fcntl.h>
#include <poll.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/reboot.h>
#include <unistd.h>
#include <x86intrin.h>

enum { kSectorSize = 512, kRingSector = 8, kRingLength = 64, kWriteIntervalMs = 275 };

struct __attribute__((aligned(kSectorSize))) Record {
  char magic[8], name[16];
  uint64_t instance;
  uint32_t sequence, error_count, tpm_reset_count;
};

static struct Record ring[kRingLength], record;

// Returns the number of the TPM's cold starts, or 0 after a failure.
static uint32_t read_tpm_reset_count(void) {
  const unsigned char read_clock[] = {0x80, 0x01, 0, 0, 0, 10, 0, 0, 0x01, 0x81};
  struct __attribute__((packed)) {
    char header[10], time[8], clock[8];
    uint32_t reset_count, restart_count;
    char is_safe;
  } response = {};
  const int tpm = open("/dev/tpm0", O_RDWR);
  const int is_valid = write(tpm, read_clock, sizeof read_clock) > 0 &&
                       read(tpm, &response, sizeof response) == sizeof response;
  return is_valid ? ntohl(response.reset_count) : 0;
}

static void check_firmware_state(void) {
  const char* path = "/efivars/testbed-11111111-2222-4333-8444-555555555555";
  const char non_volatile_value[] = {7, 0, 0, 0, 1};
  const uint32_t reset_count = read_tpm_reset_count();
  record.error_count += reset_count <= record.tpm_reset_count;
  record.tpm_reset_count = reset_count;
  record.error_count += record.sequence > 0 ? access(path, F_OK) != 0
                                            : write(open(path, O_WRONLY | O_CREAT, 0600),
                                                    non_volatile_value, 5) != 5;
}

int main(int argument_count, char** arguments) {
  const int disk = open("/dev/vda", O_RDWR | O_DIRECT | O_DSYNC);
  if (argument_count != 3 ||
      pread(disk, ring, sizeof ring, kRingSector * kSectorSize) != sizeof ring) {
    return EXIT_FAILURE;
  }
  for (int index = 0; index < kRingLength; ++index) {
    record = ring[index].sequence > record.sequence ? ring[index] : record;
  }
  memcpy(record.magic, "QFWRITE!", sizeof record.magic);
  strncpy(record.name, arguments[1], sizeof record.name - 1);
  record.instance = __rdtsc();
  if (strcmp(arguments[2], "uefi") == 0) {
    check_firmware_state();
  }
  struct pollfd button = {open("/dev/input/event0", O_RDONLY), POLLIN, 0};
  do {
    const off_t offset = (kRingSector + ++record.sequence % kRingLength) * kSectorSize;
    record.error_count += pwrite(disk, &record, sizeof record, offset) != sizeof record;
  } while (poll(&button, 1, kWriteIntervalMs) == 0);
  return reboot(RB_POWER_OFF);
}
