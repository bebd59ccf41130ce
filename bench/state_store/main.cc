// Times rounds in which each of many state stores on one disk writes one batch, and the floor of
// such a round: one pwrite in place and one fdatasync for each store.

#include <fcntl.h>

#include <CLI/CLI.hpp>
#include <barrier>
#include <thread>

#include "base/check.h"
#include "base/os/clock.h"
#include "base/os/files.h"
#include "base/os/sockets.h"
#include "daemon/raft_store/state_store.h"

namespace qfence {
namespace {

struct Options {
  std::filesystem::path directory = std::filesystem::temp_directory_path();
  std::size_t store_count = 61;
  std::size_t round_count = 500;
  std::size_t entry_count = 4;
  std::size_t entry_bytes = 100;
};

using RoundWriter = std::function<void(std::size_t round_index)>;
using WriterFactory = RoundWriter (*)(const Options&, const std::filesystem::path& directory);

void check_status(const Status& status) {
  QFENCE_CHECK(status.has_value(), "{}", status.error().message);
}

RoundWriter make_store_writer(const Options& options, const std::filesystem::path& directory) {
  const StoreIdentity identity{"bench", HostId(1)};
  check_status(StateStore::initialize_directory(directory, identity,
                                                make_founding_state({{HostId(1)}}, "")));
  const std::shared_ptr store = StateStore::open_directory(directory, identity).value().store;
  return [store, &options](std::size_t round_index) {
    const std::size_t first_index = 2 + round_index * options.entry_count;
    WriteBatch batch{.hard_state = {.term = Term(1), .write_sequence = round_index + 1},
                     .first_index = LogIndex(first_index)};
    for (std::size_t index = first_index; index < first_index + options.entry_count; ++index) {
      batch.entries.push_back(std::make_shared<const LogEntry>(
          LogEntry{LogIndex(index), Term(1), std::string(options.entry_bytes, 'x')}));
    }
    check_status(store->write_batch(batch));
  };
}

RoundWriter make_floor_writer(const Options& options, const std::filesystem::path& directory) {
  const std::string data(options.entry_count * options.entry_bytes, 'x');
  const std::filesystem::path path = directory / "floor";
  check_status(write_file_atomically(path, data));
  const auto file = std::make_shared<FileDescriptor>(::open(path.c_str(), O_WRONLY | O_CLOEXEC));
  return [file, data](std::size_t /*round_index*/) {
    QFENCE_CHECK(::pwrite(file->get(), data.data(), data.size(), 0) == std::ssize(data) &&
                     ::fdatasync(file->get()) == 0,
                 "a write failed: errno={}", errno);
  };
}

void measure_rounds(std::string_view name, WriterFactory make_writer, const Options& options) {
  std::barrier barrier(static_cast<std::ptrdiff_t>(options.store_count + 1));
  std::vector<MonotonicTime> end_times(options.store_count);
  std::vector<std::jthread> threads(options.store_count);
  for (std::size_t index = 0; index < options.store_count; ++index) {
    threads[index] = std::jthread([&, index] {
      const std::filesystem::path directory = options.directory / std::to_string(index);
      check_status(create_durable_directory(directory));
      const RoundWriter write_round = make_writer(options, directory);
      barrier.arrive_and_wait();
      for (std::size_t round_index = 0; round_index < options.round_count; ++round_index) {
        barrier.arrive_and_wait();
        write_round(round_index);
        end_times[index] = read_monotonic_time();
        barrier.arrive_and_wait();
      }
    });
  }
  barrier.arrive_and_wait();
  const Duration start_cpu_time = read_clock(CLOCK_PROCESS_CPUTIME_ID);
  const MonotonicTime start_time = read_monotonic_time();
  std::vector<double> majority_ms(options.round_count);
  for (double& duration_ms : majority_ms) {
    const MonotonicTime round_start_time = read_monotonic_time();
    barrier.arrive_and_wait();
    barrier.arrive_and_wait();
    std::ranges::sort(end_times);
    duration_ms = 1000 * to_seconds(end_times[options.store_count / 2] - round_start_time);
  }
  const Duration cpu_time = read_clock(CLOCK_PROCESS_CPUTIME_ID) - start_cpu_time;
  std::ranges::sort(majority_ms);
  fmt::print(
      "{}: majority p50 {:.2f} ms, p99 {:.2f} ms; mean round {:.2f} ms; CPU {} us per write\n",
      name, majority_ms[options.round_count / 2], majority_ms[options.round_count * 99 / 100],
      (read_monotonic_time() - start_time) / options.round_count / 1.0ms,
      cpu_time / (options.round_count * options.store_count) / 1us);
}

}  // namespace
}  // namespace qfence

int main(int argument_count, char** arguments) try {
  qfence::Options options;
  CLI::App app("Times concurrent writes of state stores on one disk.");
  app.option_defaults()->always_capture_default();
  app.add_option("--directory", options.directory)->check(CLI::ExistingDirectory);
  app.add_option("--stores", options.store_count)->check(CLI::PositiveNumber);
  app.add_option("--rounds", options.round_count)->check(CLI::PositiveNumber);
  app.add_option("--entries", options.entry_count, "In each batch")->check(CLI::PositiveNumber);
  app.add_option("--entry-bytes", options.entry_bytes)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argument_count, arguments);

  qfence::raise_descriptor_limit();
  options.directory /= fmt::format("qfence-store-bench-{}", ::getpid());
  qfence::measure_rounds("floor", qfence::make_floor_writer, options);
  qfence::measure_rounds("store", qfence::make_store_writer, options);
  std::filesystem::remove_all(options.directory);
} catch (const std::exception& error) {
  std::fprintf(stderr, "qfence-store-bench: %s\n", error.what());
  return EXIT_FAILURE;
}
