// Generates the manual page and the shell completion from the command table.

#include <boost/algorithm/string/replace.hpp>
#include <map>
#include <nlohmann/json.hpp>

#include "cli/command_table.h"
#include "cli/invocation.h"

namespace qfence::cli {
namespace {

constexpr std::string_view kManualTemplate = R"(.TH QFENCE 1 "" "qfence {version}"
.SH NAME
qfence \- {summary}
.SH SYNOPSIS
.B qfence
.I COMMAND
.RI [ ARGUMENT ...]
.SH GLOBAL OPTIONS
{options}.SH COMMANDS
{commands}.SH EXIT STATUS
.IP 0
Success.
.IP 1
Refused or unreachable; nothing was stored.
.IP 2
Invalid input; nothing was stored.
.IP 3
Unknown outcome; the change may still take effect.
.IP 4
The change was stored, but has not taken effect.
.SH ENVIRONMENT
.IP QFENCE_CONFIG
The path of the client configuration.
)";

// The loop extends `path` by each word that names a subcommand of it.
constexpr std::string_view kCompletionTemplate = R"(_qfence() {{
  local -A candidates=(
{}  )
  local path=qfence word
  for word in "${{COMP_WORDS[@]:1:COMP_CWORD-1}}"; do
    [[ ${{candidates["$path $word"]-}} ]] && path+=" $word"
  done
  word=${{COMP_WORDS[COMP_CWORD]}}
  COMPREPLY=()
  if [[ $word == -* || ${{candidates[$path]}} != -* ]]; then
    mapfile -t COMPREPLY < <(compgen -W "${{candidates[$path]}}" -- "$word")
  fi
}}
complete -o default -F _qfence qfence
)";

std::string get_parent_path(const Command& command) {
  return command.group.empty() ? "qfence" : "qfence " + command.group;
}

std::string escape_roff(const std::string& text) {
  return boost::replace_all_copy(text, "-", "\\-");
}

std::string format_usage(const Parameter& parameter) {
  const bool has_value = !parameter.is_positional() && parameter.arity != Arity::kFlag;
  return parameter.name + (has_value ? " VALUE" : "") + (parameter.is_list() ? "..." : "");
}

std::string format_parameters(const std::vector<Parameter>& parameters) {
  std::string text;
  for (const Parameter& parameter : parameters) {
    text += fmt::format(".TP\n.B {}\n{}\n", format_usage(parameter), parameter.help);
  }
  return text;
}

std::string format_manual_section(const Command& command) {
  std::string usage = get_parent_path(command) + " " + command.name;
  for (const Parameter& parameter : command.parameters) {
    if (parameter.is_required()) {
      usage += " " + format_usage(parameter);
    } else if (parameter.is_positional()) {
      usage += " [" + format_usage(parameter) + "]";
    }
  }
  return fmt::format(".SS {}\n{}.\n{}", usage, command.summary,
                     format_parameters(command.parameters));
}

Status print_manual(Invocation& invocation) {
  std::string commands;
  for (const Command& command : get_all_commands()) {
    commands += format_manual_section(command);
  }
  const std::string text = fmt::format(
      kManualTemplate, fmt::arg("version", QFENCE_VERSION), fmt::arg("summary", kProgramSummary),
      fmt::arg("options", escape_roff(format_parameters(get_global_parameters()))),
      fmt::arg("commands", escape_roff(commands)));
  invocation.print_result({{"text", text}}, text);
  return {};
}

Status print_completion(Invocation& invocation) {
  std::map<std::string, std::string> candidates_by_path;
  for (const CommandGroup& group : get_command_groups()) {
    candidates_by_path["qfence"] += group.name + " ";
  }
  for (const Command& command : get_all_commands()) {
    candidates_by_path[get_parent_path(command)] += command.name + " ";
    std::string& options = candidates_by_path[get_parent_path(command) + " " + command.name];
    options = "--help";
    for (const auto& parameters : {command.parameters, get_global_parameters()}) {
      for (const Parameter& parameter : parameters) {
        options +=
            parameter.is_positional() || command.forwards_arguments ? "" : " " + parameter.name;
      }
    }
  }
  std::string entries;
  for (const auto& [path, candidates] : candidates_by_path) {
    entries += fmt::format("    ['{}']='{}'\n", path, candidates);
  }
  const std::string text = fmt::format(kCompletionTemplate, entries);
  invocation.print_result({{"text", text}}, text);
  return {};
}

}  // namespace

std::vector<Command> get_documentation_commands() {
  return {{"", "completion", "Print the bash completion script", {}, print_completion},
          {"", "manual", "Print the manual page as roff", {}, print_manual}};
}

}  // namespace qfence::cli
