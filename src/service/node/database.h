// The little of SQLite that the store needs, with failures as exceptions.
#pragma once

#include <sqlite3.h>

#include <filesystem>
#include <memory>

#include "base/bytes.h"
#include "deltas/corruption.h"

namespace harborline::node {

using deltas::Corruption;

class Database {
 public:
  explicit Database(const std::filesystem::path& path,
                    int flags = SQLITE_OPEN_READWRITE | SQLITE_OPEN_CREATE);

  void execute(const char* statements);
  // Throws Corruption or Error unless `result` is a success.
  void check(int result) const;
  sqlite3* handle() const { return handle_.get(); }

 private:
  std::unique_ptr<sqlite3, decltype(&sqlite3_close_v2)> handle_{nullptr, sqlite3_close_v2};
};

class Statement {
 public:
  Statement(const Database& database, const char* text);

  void bind_all(const auto&... values) {
    int position = 0;
    (bind(++position, values), ...);
  }
  void run(const auto&... values) {
    bind_all(values...);
    next_row();
  }

  // False after the last, and then the statement may be used again.
  bool next_row();
  std::int64_t number(int column) const;
  ByteView bytes(int column) const;

 private:
  void bind(int position, std::int64_t number);
  void bind(int position, ByteView bytes);

  const Database& database_;
  std::unique_ptr<sqlite3_stmt, decltype(&sqlite3_finalize)> handle_{nullptr, sqlite3_finalize};
};

}  // namespace harborline::node
