#pragma once

#include <filesystem>
#include <string_view>

namespace harborline {

// Writes all of an output that a user names, as OutputFile does. If there is no room for it, a file that
// was there is as it was. Throws Error.
void write_whole_output(const std::filesystem::path& path, std::string_view text);

// For a file that holds the only copy of something. If its folder can be written, the text is first stored
// beside it as NAME.harborline-new, which is left there if the writing fails or is cut short. Throws Error.
void update_whole_output(const std::filesystem::path& path, std::string_view text);

}  // namespace harborline
