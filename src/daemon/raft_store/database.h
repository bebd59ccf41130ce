#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <string_view>
#include <variant>

#include "base/result.h"

struct sqlite3;
struct sqlite3_stmt;

namespace qfence {

// The current row of a query. Valid only during the callback that receives it.
class DatabaseRow {
 public:
  explicit DatabaseRow(sqlite3_stmt* statement) : statement_(statement) {}
  std::int64_t get_integer(int column) const;
  std::string_view get_blob(int column) const;

 private:
  sqlite3_stmt* statement_;
};

// One SQLite connection. Errors caused by the file's content are kCorruptData, others kSystem.
// Destruction rolls back an open transaction.
class Database {
 public:
  using Parameter = std::variant<std::uint64_t, std::string_view>;
  using RowHandler = std::function<Status(const DatabaseRow&)>;

  // The file must exist and be writable.
  static Result<std::unique_ptr<Database>> open_file(const std::filesystem::path& path);

  // Runs one statement, which is prepared on first use.
  Status execute_statement(std::string_view sql, std::initializer_list<Parameter> parameters = {},
                           const RowHandler& handle_row = {});
  Result<std::int64_t> query_integer(std::string_view sql);

 private:
  struct Deleter {
    void operator()(sqlite3* connection) const;
    void operator()(sqlite3_stmt* statement) const;
  };

  Status check_result(int result_code) const;

  std::filesystem::path path_;
  std::unique_ptr<sqlite3, Deleter> connection_;
  std::map<std::string, std::unique_ptr<sqlite3_stmt, Deleter>, std::less<>> statements_;
};

}  // namespace qfence
