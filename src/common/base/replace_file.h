// The one way to write a whole file. Logs and recordings, which are read as they grow, use OutputFile.
#pragma once

#include <filesystem>
#include <functional>

#include "base/bytes.h"

namespace harborline {

enum class Readers : std::uint8_t {
  kOwner,
  kAll,
  // For an export. An earlier file keeps its owner, mode and other names, and it may be a pipe or a device.
  // Where no new file can stand for it, it is written over, and a crash may leave the whole content only
  // beside it, as NAME.harborline-new.
  kAsBefore,
};

// After a crash the file is either as it was or whole, and once this returns it is whole. A symbolic link
// stays, and the file that it leads to is written. Throws Error.
// A file has one draft, so the next write removes what a crash has left. Writers of one file take turns.
void replace_file(const std::filesystem::path& path, ByteView content, Readers readers);
// The same, but it asks for the content in its turn, so that can be made from what the file has then.
void update_file(const std::filesystem::path& path, const std::function<ByteView()>& content_now,
                 Readers readers);

// Puts a secret that was written aside in the place of another, which may be a link. Sync that folder next.
void move_secret(const std::filesystem::path& from, const std::filesystem::path& to);

// Makes a file's content, or a folder's list of names, survive a power cut. Throws Error.
void sync_path(const std::filesystem::path& path);

// Makes a folder and those that it lies in, so that they survive a power cut. False if it was there already.
bool make_folders(const std::filesystem::path& folder);

}  // namespace harborline
