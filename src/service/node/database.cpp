#include "node/database.h"

#include <cstring>

namespace harborline::node {

Database::Database(const std::filesystem::path& path, int flags) {
  sqlite3* opened = nullptr;
  const int result = sqlite3_open_v2(path.c_str(), &opened, flags | SQLITE_OPEN_NOMUTEX, nullptr);
  handle_.reset(opened);
  check(result);
}

void Database::execute(const char* statements) {
  check(sqlite3_exec(handle(), statements, nullptr, nullptr, nullptr));
}

void Database::check(int result) const {
  if (result == SQLITE_OK || result == SQLITE_ROW || result == SQLITE_DONE) return;
  // The statements are fixed, so a plain error means that the tables are not as they were made.
  if (result == SQLITE_CORRUPT || result == SQLITE_NOTADB || result == SQLITE_ERROR)
    throw Corruption("{}", sqlite3_errmsg(handle()));
  const int cause = sqlite3_system_errno(handle());
  if (cause == 0) throw Error("{}", sqlite3_errmsg(handle()));
  throw Error("{} ({})", sqlite3_errmsg(handle()), std::strerror(cause));
}

Statement::Statement(const Database& database, const char* text) : database_(database) {
  sqlite3_stmt* prepared = nullptr;
  database_.check(sqlite3_prepare_v2(database_.handle(), text, -1, &prepared, nullptr));
  handle_.reset(prepared);
}

void Statement::bind(int position, std::int64_t number) {
  database_.check(sqlite3_bind_int64(handle_.get(), position, number));
}

void Statement::bind(int position, ByteView bytes) {
  database_.check(sqlite3_bind_blob64(handle_.get(), position, bytes.data(), bytes.size(), SQLITE_STATIC));
}

bool Statement::next_row() {
  const int result = sqlite3_step(handle_.get());
  if (result == SQLITE_ROW) return true;
  database_.check(sqlite3_reset(handle_.get()));
  return false;
}

std::int64_t Statement::number(int column) const { return sqlite3_column_int64(handle_.get(), column); }

ByteView Statement::bytes(int column) const {
  const auto* first = static_cast<const std::uint8_t*>(sqlite3_column_blob(handle_.get(), column));
  return {first, static_cast<std::size_t>(sqlite3_column_bytes(handle_.get(), column))};
}

}  // namespace harborline::node
