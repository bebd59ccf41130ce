#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/os/process.h"
#include "base/result.h"

namespace qfence {

// Runs a program that may hang, without blocking the caller. Destruction kills it.
class HelperProcess {
 public:
  explicit HelperProcess(std::vector<std::string> arguments, int input_descriptor = STDIN_FILENO);
  ~HelperProcess();

  const Process& get_process() const { return process_; }
  Duration get_cpu_time() const;
  // What the program has written so far.
  std::string read_output() const;
  // The same without its final line breaks.
  std::string read_trimmed_output() const;
  // Precondition: the program is not writing.
  void clear_output();

  // Returns nullopt if the program still runs after `timeout`. Otherwise returns its output, which
  // is the error message unless its exit status is 0.
  std::optional<Result<std::string>> wait_for_output(Duration timeout);

 private:
  FileDescriptor output_;
  Process process_;
  std::optional<Result<std::string>> result_;
  Duration final_cpu_time_{};
};

}  // namespace qfence
