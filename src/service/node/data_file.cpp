#include "node/data_file.h"

#define XXH_INLINE_ALL
#include <fcntl.h>
#include <unistd.h>
#include <xxhash.h>

#include <cstring>

namespace harborline::node {

std::uint64_t hash_of(ByteView bytes, std::uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

DataFile::DataFile(std::filesystem::path path)
    : path_(std::move(path)), descriptor_(open(path_.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600)) {
  check(descriptor_ >= 0, "opened");
}

DataFile::~DataFile() { close(descriptor_); }

Bytes DataFile::read_all() const {
  Bytes bytes(std::filesystem::file_size(path_));
  for (std::size_t done = 0; done < bytes.size();) {
    const ssize_t count = pread(descriptor_, &bytes[done], bytes.size() - done, static_cast<off_t>(done));
    if (count <= 0) throw Unreadable("{} can't be read: {}", path_.filename().string(), std::strerror(errno));
    done += count;
  }
  return bytes;
}

void DataFile::resize(std::size_t bytes) const {
  check(ftruncate(descriptor_, static_cast<off_t>(bytes)) == 0, "resized");
}

void DataFile::write_at(std::size_t offset, ByteView bytes) const {
  for (std::size_t done = 0; done < bytes.size();) {
    const ssize_t count =
        pwrite(descriptor_, &bytes[done], bytes.size() - done, static_cast<off_t>(offset + done));
    check(count > 0, "written");
    done += count;
  }
}

void DataFile::sync() const { check(fdatasync(descriptor_) == 0, "synced"); }

void DataFile::sync_and_uncache() const {
  sync();
  posix_fadvise(descriptor_, 0, 0, POSIX_FADV_DONTNEED);
}

void DataFile::check(bool succeeded, const char* what) const {
  if (!succeeded) throw Error("{} can't be {}: {}", path_.filename().string(), what, std::strerror(errno));
}

}  // namespace harborline::node
