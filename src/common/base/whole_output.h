#pragma once

#include <filesystem>
#include <string_view>

#include "base/file.h"

namespace harborline {

// Writes an export that a user names, by replace_file. "-" is standard output. Throws Error.
void write_whole_output(const std::filesystem::path& path, std::string_view text);

// Throws Error if an output plainly could not be written there. It changes nothing.
void require_writable(const std::filesystem::path& output);

// Whether writing there would replace something.
bool has_content(const std::filesystem::path& output);

// Gathers an output that may be too long for memory, in a temporary file that has no name.
class LongText {
 public:
  LongText();
  void add(std::string_view text);
  void write_whole(const std::filesystem::path& path);

 private:
  FileHandle file_;
  std::size_t size_ = 0;
};

}  // namespace harborline
