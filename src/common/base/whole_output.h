#pragma once

#include <filesystem>
#include <string_view>

namespace harborline {

// Writes all of an output that a user names, as OutputFile does. An earlier file is replaced in one step, and
// keeps its owner and mode. If no new file can stand for it, as when it has a second name, it is written
// over, and a crash may leave the whole text only beside it, as NAME.harborline-new. Throws Error.
void write_whole_output(const std::filesystem::path& path, std::string_view text);

}  // namespace harborline
