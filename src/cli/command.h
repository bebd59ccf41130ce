#pragma once

// Commands are data. The parser, the manual page and the shell completion all derive from it.

#include <functional>
#include <string>
#include <vector>

#include "base/result.h"

namespace qfence::cli {

class Invocation;

enum class Arity { kFlag, kOptional, kRequired, kZeroOrMore, kOneOrMore };

struct Parameter {
  std::string name;  // "--option", or "NAME" for a positional argument.
  Arity arity = Arity::kOptional;
  std::string help;
  bool splits_at_commas = true;  // Applies only to a list.

  bool is_positional() const { return !name.starts_with("--"); }
  bool is_required() const { return arity == Arity::kRequired || arity == Arity::kOneOrMore; }
  bool is_list() const { return arity == Arity::kZeroOrMore || arity == Arity::kOneOrMore; }
};

struct Command {
  std::string group;  // The "vm" of "qfence vm add"; empty for a top-level command.
  std::string name;
  std::string summary;
  // Without get_global_parameters(), which every command accepts.
  std::vector<Parameter> parameters;
  std::function<Status(Invocation&)> execute;
  std::vector<std::string> aliases;
  // Receives the rest of the command line, unparsed, as the list "ARGUMENTS".
  bool forwards_arguments = false;
};

struct CommandGroup {
  std::string name;
  std::string summary;
  std::vector<std::string> aliases;
};

}  // namespace qfence::cli
