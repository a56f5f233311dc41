// Files that a user names. The name "-" is standard input or output. Every failure throws Error.
#pragma once

#include <chrono>
#include <cstdio>
#include <filesystem>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace harborline {

using FileHandle = std::unique_ptr<std::FILE, int (*)(std::FILE*)>;

using Paths = std::vector<std::filesystem::path>;

// Under whatever name. Devices and pipes never are, since writing to one destroys nothing.
bool is_one_file(const std::filesystem::path& one, const std::filesystem::path& other);

// Refuses an output that is an input or another output, under whatever name. Empty paths are passed over.
void require_apart(const Paths& inputs, const Paths& outputs);

// All that `read_some` gives until it gives nothing. `name` is for the error, if that is over the limit.
std::string read_to_end(const std::function<std::size_t(std::span<char>)>& read_some, std::string_view name,
                        std::size_t max_bytes);

class InputFile {
 public:
  explicit InputFile(const std::filesystem::path& path);

  // Waits for at least one byte, and returns how many it got: none at the end.
  std::size_t read_some(std::span<char> into);
  // Whether read_some would return within `timeout`.
  bool await(std::chrono::microseconds timeout) const;
  std::string read_all(std::size_t max_bytes);

  const std::string& name() const { return name_; }
  int descriptor() const { return fileno(file_.get()); }

 private:
  std::string name_;
  FileHandle file_;
};

class OutputFile {
 public:
  explicit OutputFile(const std::filesystem::path& path);

  void write(std::string_view text);
  // Call one of these last: the destructor flushes too, but can't report a full disk.
  void flush();
  // Also makes a file, and its name, survive a power cut.
  void finish();

 private:
  std::filesystem::path made_;  // Empty unless the file is new.
  std::string name_;
  FileHandle file_;
};

}  // namespace harborline
