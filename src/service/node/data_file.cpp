#include "node/data_file.h"

#define XXH_INLINE_ALL
#include <fcntl.h>
#include <unistd.h>
#include <xxhash.h>

#include <array>
#include <cstring>

namespace harborline::node {
namespace {

// A device takes only aligned memory.
struct alignas(kPageBytes) Page {
  std::array<std::uint8_t, kPageBytes> bytes;
};

std::vector<Page> buffer_for(std::size_t bytes) {
  constexpr std::size_t kMostPages = 256;
  return std::vector<Page>(std::min(whole_pages(bytes) / kPageBytes, kMostPages));
}

}  // namespace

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
  std::vector<Page> buffer = buffer_for(bytes.size());
  for (std::size_t done = 0; done < bytes.size();) {
    const ssize_t count =
        pread(descriptor_, buffer.data(), buffer.size() * kPageBytes, static_cast<off_t>(done));
    if (count <= 0) throw Unreadable("{} can't be read: {}", path_.filename().string(), std::strerror(errno));
    std::memcpy(&bytes[done], buffer.data(), std::min<std::size_t>(count, bytes.size() - done));
    done += count;
  }
  return bytes;
}

void DataFile::resize(std::size_t bytes) const {
  check(ftruncate(descriptor_, static_cast<off_t>(bytes)) == 0, "resized");
}

void DataFile::write_at(std::size_t offset, ByteView bytes) const {
  std::vector<Page> buffer = buffer_for(bytes.size());
  for (std::size_t done = 0; done < bytes.size();) {
    const std::size_t size = std::min(buffer.size() * kPageBytes, bytes.size() - done);
    std::memcpy(buffer.data(), &bytes[done], size);
    const ssize_t count = pwrite(descriptor_, buffer.data(), size, static_cast<off_t>(offset + done));
    check(count > 0, "written");
    done += count;
  }
}

void DataFile::sync() const { check(fdatasync(descriptor_) == 0, "synced"); }

// A file system that refuses, such as one in memory, has no device behind that cache.
void DataFile::bypass_cache() const { fcntl(descriptor_, F_SETFL, O_DIRECT); }

void DataFile::check(bool succeeded, const char* what) const {
  if (!succeeded) throw Error("{} can't be {}: {}", path_.filename().string(), what, std::strerror(errno));
}

}  // namespace harborline::node
