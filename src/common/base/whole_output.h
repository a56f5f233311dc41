#pragma once

#include <filesystem>
#include <string_view>

#include "base/file.h"

namespace harborline {

// Writes all of an output that a user names, as OutputFile does. An earlier file is replaced in one step, and
// keeps its owner and mode. If no new file can stand for it, as when it has a second name, it is written
// over, and a crash may leave the whole text only beside it, as NAME.harborline-new. Throws Error.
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
