#pragma once

#include <filesystem>
#include <fstream>
#include <string>
#include <vector>

namespace qfence {

// Returns the first line of `file`, or an empty string.
inline std::string read_attribute(const std::filesystem::path& file) {
  std::string line;
  std::ifstream stream(file);
  std::getline(stream, line);
  return line;
}

// Returns the canonical path of each entry of `directory`.
inline std::vector<std::filesystem::path> list_links(const std::filesystem::path& directory) {
  std::vector<std::filesystem::path> targets;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error); entry != end(entry);
       entry.increment(error)) {
    targets.push_back(std::filesystem::canonical(entry->path(), error));
  }
  return targets;
}

}  // namespace qfence
