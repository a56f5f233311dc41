#pragma once

#include <filesystem>
#include <functional>

#include "base/bytes.h"

namespace harborline {

enum class Readers : std::uint8_t { kOwner, kAll };

// After a crash the file is either as it was or whole, and once this returns it is whole. Throws Error.
// A file has one draft, so the next write removes what a crash has left. Writers of one file take turns.
void replace_file(const std::filesystem::path& path, ByteView content, Readers readers);
// The same, but it asks for the content in its turn, so that can be made from what the file has then.
// `content_now` must not throw.
void update_file(const std::filesystem::path& path, const std::function<ByteView()>& content_now,
                 Readers readers);

// Makes a file's content, or a folder's list of names, survive a power cut. Throws Error.
void sync_path(const std::filesystem::path& path);

// Makes a folder and those that it lies in, so that they survive a power cut. False if it was there already.
bool make_folders(const std::filesystem::path& folder);

}  // namespace harborline
