#include "daemon/raft_store/database.h"

#include <sqlite3.h>

namespace qfence {
namespace {

int bind_parameter(sqlite3_stmt* statement, int index, const Database::Parameter& parameter) {
  if (const auto* blob = std::get_if<std::string_view>(&parameter)) {
    return sqlite3_bind_blob64(statement, index, blob->data(), blob->size(), SQLITE_STATIC);
  }
  return sqlite3_bind_int64(statement, index,
                            static_cast<sqlite3_int64>(std::get<std::uint64_t>(parameter)));
}

}  // namespace

std::int64_t DatabaseRow::get_integer(int column) const {
  return sqlite3_column_int64(statement_, column);
}

std::string_view DatabaseRow::get_blob(int column) const {
  const auto* data = static_cast<const char*>(sqlite3_column_blob(statement_, column));
  return {data, static_cast<std::size_t>(sqlite3_column_bytes(statement_, column))};
}

void Database::Deleter::operator()(sqlite3* connection) const { sqlite3_close(connection); }

void Database::Deleter::operator()(sqlite3_stmt* statement) const { sqlite3_finalize(statement); }

Result<std::unique_ptr<Database>> Database::open_file(const std::filesystem::path& path) {
  auto database = std::make_unique<Database>();
  database->path_ = path;
  sqlite3* connection = nullptr;
  const int result_code = sqlite3_open_v2(path.c_str(), &connection,
                                          SQLITE_OPEN_READWRITE | SQLITE_OPEN_NOMUTEX, nullptr);
  database->connection_.reset(connection);
  QFENCE_RETURN_IF_ERROR(database->check_result(result_code));
  return database;
}

Status Database::execute_statement(std::string_view sql,
                                   std::initializer_list<Parameter> parameters,
                                   const RowHandler& handle_row) {
  auto found = statements_.find(sql);
  if (found == statements_.end()) {
    sqlite3_stmt* prepared = nullptr;
    QFENCE_RETURN_IF_ERROR(check_result(sqlite3_prepare_v2(
        connection_.get(), sql.data(), static_cast<int>(sql.size()), &prepared, nullptr)));
    found = statements_.emplace(sql, prepared).first;
  }
  sqlite3_stmt* statement = found->second.get();
  sqlite3_reset(statement);
  int parameter_index = 0;
  for (const Parameter& parameter : parameters) {
    QFENCE_RETURN_IF_ERROR(check_result(bind_parameter(statement, ++parameter_index, parameter)));
  }
  int result_code = sqlite3_step(statement);
  for (; result_code == SQLITE_ROW; result_code = sqlite3_step(statement)) {
    if (handle_row) {
      QFENCE_RETURN_IF_ERROR(handle_row(DatabaseRow(statement)));
    }
  }
  return check_result(result_code);
}

Result<std::int64_t> Database::query_integer(std::string_view sql) {
  std::int64_t value = 0;
  const auto read_value = [&](const DatabaseRow& row) {
    value = row.get_integer(0);
    return Status();
  };
  QFENCE_RETURN_IF_ERROR(execute_statement(sql, {}, read_value));
  return value;
}

Status Database::check_result(int result_code) const {
  if (result_code == SQLITE_OK || result_code == SQLITE_DONE) {
    return {};
  }
  // The statements are fixed, so SQLITE_ERROR means that the schema or the header is damaged.
  // So does SQLITE_READONLY, since the file is writable.
  const bool is_corrupt = result_code == SQLITE_CORRUPT || result_code == SQLITE_NOTADB ||
                          result_code == SQLITE_ERROR || result_code == SQLITE_READONLY;
  return make_error(is_corrupt ? ErrorCode::kCorruptData : ErrorCode::kSystem,
                    "cannot access {}: {}", path_.string(), sqlite3_errmsg(connection_.get()));
}

}  // namespace qfence
