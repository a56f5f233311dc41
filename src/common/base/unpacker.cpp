#include "base/unpacker.h"

#include <fcntl.h>
#include <zlib.h>

#include <cstring>

#include "base/error.h"

namespace harborline {

Unpacker::Unpacker(const InputFile& file)
    : name_(file.name()), stream_(gzdopen(fcntl(file.descriptor(), F_DUPFD_CLOEXEC, 0), "rb"), gzclose) {
  if (!stream_) throw Error("{}: {}", name_, std::strerror(errno));
}

std::size_t Unpacker::read_some(std::span<char> into) {
  const std::size_t count = gzfread(into.data(), 1, into.size(), stream_.get());
  int fault = Z_OK;
  gzerror(stream_.get(), &fault);
  if (fault == Z_ERRNO) throw Error("{}: {}", name_, std::strerror(errno));
  if (fault != Z_OK) throw Error("{}: it is compressed, and is cut short or damaged", name_);
  return count;
}

bool Unpacker::is_packed() { return gzdirect(stream_.get()) == 0; }

}  // namespace harborline
