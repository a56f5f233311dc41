// Streams a JSON Lines file in bounded memory.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "base/file.h"
#include "base/unpacker.h"

namespace harborline::records {

// A report of 255 objects takes about 50 KB, and a crowded scene about 300 KB.
inline constexpr std::size_t kMaxLineBytes = std::size_t{16} << 20;

// One line that can't be used. The lines after it can still be read.
class BrokenLine : public Error {
 public:
  using Error::Error;
};

// Never blank, and without its line ending or byte-order mark.
struct Line {
  std::string_view text;  // Cut short, but still over its reader's limit, if it was too long.
  std::string_view file;  // Lives as long as the reader.
  std::uint64_t number = 0;
  std::uint64_t offset = 0;  // Of its text in the file.

  // "file:number: cause"
  BrokenLine broken(std::string_view cause) const { return BrokenLine("{}:{}: {}", file, number, cause); }
};

// Whole lines and the storage behind them. Move it to the thread that parses it.
struct LineBlock {
  std::vector<Line> lines;
  std::vector<char> storage;
};

class LineReader {
 public:
  // "-" is standard input. A file may be gzipped, and a pipe may not. Throws Error, as do the reads, if the
  // file can't be read. Messages about its lines use `name`, if one is given.
  explicit LineReader(const std::filesystem::path& path, const std::string& name = "",
                      std::size_t most_bytes = kMaxLineBytes);

  // Replaces the block with one line or more: about `bytes`, or what a pipe has ready. False at the end.
  bool next_block(LineBlock& block, std::size_t bytes = std::size_t{1} << 20);
  // Valid until the next call. Don't mix it with next_block.
  std::optional<Line> next();
  // Whether next() has something to read within `timeout`. It may still wait for the rest of a line.
  bool await(std::chrono::microseconds timeout) const {
    return next_in_current_ < current_.lines.size() || file_.await(timeout);
  }

  const std::string& name() const { return name_; }
  std::uint64_t bytes_read() const { return bytes_read_; }  // For showing progress.

 private:
  std::size_t fill(std::vector<char>& storage, std::size_t bytes);
  void split(std::string_view text, std::vector<Line>& lines);

  InputFile file_;
  std::optional<Unpacker> unpacker_;  // Unless it is a pipe, which is read as it comes.
  std::string name_;
  std::size_t most_bytes_;  // In a line.
  std::vector<char> unfinished_;
  std::uint64_t lines_read_ = 0;
  std::uint64_t bytes_read_ = 0;
  bool ended_ = false;
  LineBlock current_;
  std::size_t next_in_current_ = 0;
};

}  // namespace harborline::records
