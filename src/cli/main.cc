#include <CLI/CLI.hpp>

#include "cli/command_table.h"
#include "cli/invocation.h"

namespace qfence::cli {
namespace {

// CLI11 drops an empty value after `=`, and a list without elements such as `,` or `[]`. An option
// would then consume the next word, and a positional argument would count as absent.
std::vector<std::string> normalize_empty_values(const std::vector<std::string>& words) {
  const auto is_empty_list = [](std::string_view value) {
    return value.find_first_not_of(",[]{}") == std::string_view::npos;
  };
  std::vector<std::string> result;
  for (const std::string& word : words) {
    const std::size_t index = word.starts_with("--") ? word.find('=') : std::string::npos;
    if (index != std::string::npos && is_empty_list(word.substr(index + 1))) {
      result.insert(result.end(), {word.substr(0, index), ""});
    } else {
      result.push_back(is_empty_list(word) ? "" : word);
    }
  }
  return result;
}

// After an unquoted empty shell variable, CLI11 takes the next option as the value.
std::string check_option_value(const std::string& value) {
  return value.starts_with("--") || value == "-h" ? "expected a value, found the option " + value
                                                  : "";
}

void add_parameter(CLI::App& parser, const Parameter& parameter, const std::string& help_group) {
  if (parameter.arity == Arity::kFlag) {
    parser.add_flag(parameter.name, parameter.help)->disable_flag_override()->group(help_group);
    return;
  }
  CLI::Option* const option = parser.add_option(parameter.name, parameter.help)->group(help_group);
  option->type_name(parameter.is_positional() ? "" : "VALUE");
  option->required(parameter.is_required());
  if (!parameter.is_positional()) {
    option->check(check_option_value);
  }
  if (parameter.is_list()) {
    option->expected(1, -1)->allow_extra_args()->delimiter(parameter.splits_at_commas ? ',' : '\0');
  }
}

// `Definition` is Command or CommandGroup.
template <typename Definition>
CLI::App& add_subcommand(CLI::App& parent, const Definition& definition) {
  CLI::App& parser = *parent.add_subcommand(definition.name, definition.summary);
  for (const std::string& alias : definition.aliases) {
    parser.alias(alias);
  }
  return parser;
}

void add_global_parameters(CLI::App& parser) {
  for (const Parameter& parameter : get_global_parameters()) {
    // A command may give a global option's name a meaning of its own.
    if (parser.get_option_no_throw(parameter.name) == nullptr) {
      add_parameter(parser, parameter, "Global options");
    }
  }
}

Arguments collect_arguments(const CLI::App& parser) {
  Arguments arguments;
  for (const CLI::App* level = &parser; level != nullptr; level = level->get_parent()) {
    for (const CLI::Option* option : level->get_options()) {
      if (option->count() > 0) {
        arguments.emplace(option->get_name(), option->results());
      }
    }
  }
  return arguments;
}

std::map<const CLI::App*, const Command*> define_commands(CLI::App& root,
                                                          const std::vector<Command>& commands) {
  root.set_version_flag("--version", QFENCE_VERSION);
  root.require_subcommand(0, 1);
  add_global_parameters(root);
  for (const CommandGroup& group : get_command_groups()) {
    add_global_parameters(add_subcommand(root, group));
  }
  std::map<const CLI::App*, const Command*> commands_by_parser;
  for (const Command& command : commands) {
    CLI::App& parser =
        add_subcommand(command.group.empty() ? root : *root.get_subcommand(command.group), command);
    for (const Parameter& parameter : command.parameters) {
      add_parameter(parser, parameter, "Options");
    }
    add_global_parameters(parser);
    commands_by_parser[&parser] = &command;
  }
  return commands_by_parser;
}

ExitStatus execute_command(const Command& command, Arguments arguments) {
  Invocation invocation(std::move(arguments));
  return invocation.report_status(command.execute(invocation));
}

ExitStatus report_usage_error(const std::vector<std::string>& words, std::string_view message) {
  Arguments arguments;
  if (std::ranges::count(words, "--json") > 0) {
    arguments.try_emplace("--json");
  }
  return Invocation(arguments).report_status(
      make_error(ErrorCode::kInvalidArgument, "{}; add --help for the usage", message));
}

ExitStatus run_command_line(const std::vector<std::string>& words) {
  const std::vector<Command> commands = get_all_commands();
  for (const Command& command : commands) {
    if (command.forwards_arguments && !words.empty() && words[0] == command.name) {
      return execute_command(command, {{"ARGUMENTS", {words.begin() + 1, words.end()}}});
    }
  }
  CLI::App root(kProgramSummary, "qfence");
  const auto commands_by_parser = define_commands(root, commands);
  try {
    const std::vector<std::string> normalized_words = normalize_empty_values(words);
    root.parse(std::vector<std::string>(normalized_words.rbegin(), normalized_words.rend()));
  } catch (const CLI::ParseError& error) {
    if (error.get_exit_code() != 0) {
      return report_usage_error(words, error.what());
    }
    root.exit(error);  // Prints the help or the version.
    return ExitStatus::kSuccess;
  }
  for (const auto& [parser, command] : commands_by_parser) {
    if (parser->parsed()) {
      return execute_command(*command, collect_arguments(*parser));
    }
  }
  print_notice(root.help());
  return ExitStatus::kInvalidInput;
}

}  // namespace
}  // namespace qfence::cli

int main(int argument_count, char** arguments) try {
  return static_cast<int>(
      qfence::cli::run_command_line({arguments + 1, arguments + argument_count}));
} catch (const std::exception& error) {
  // For example a response that lacks a field, which says nothing about what was stored.
  std::fprintf(stderr, "qfence: %s\n", error.what());
  return static_cast<int>(qfence::cli::ExitStatus::kUnknownOutcome);
}
