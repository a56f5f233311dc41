// A file of a store, with failures as exceptions.
#pragma once

#include <filesystem>

#include "base/bytes.h"
#include "base/error.h"

namespace harborline::node {

// A read failed, because of a bad sector or because the whole disk has.
class Unreadable : public Error {
 public:
  using Error::Error;
};

inline constexpr std::size_t kPageBytes = 4096;

constexpr std::size_t whole_pages(std::size_t bytes) {
  return (bytes + kPageBytes - 1) / kPageBytes * kPageBytes;
}

std::uint64_t hash_of(ByteView bytes, std::uint64_t seed = 0);

class DataFile {
 public:
  // Makes the file if there is none.
  explicit DataFile(std::filesystem::path path);
  DataFile(const DataFile&) = delete;
  DataFile& operator=(const DataFile&) = delete;
  ~DataFile();

  // Throws Unreadable.
  Bytes read_all() const;
  void resize(std::size_t bytes) const;
  void write_at(std::size_t offset, ByteView bytes) const;
  void sync() const;
  // From now on reads and writes go to the device, and writes must be of whole pages. The kernel's cache
  // keeps pages whose sync has failed, and dirties a large page for a small write.
  void bypass_cache() const;

 private:
  void check(bool succeeded, const char* what) const;

  std::filesystem::path path_;
  int descriptor_;
};

}  // namespace harborline::node
