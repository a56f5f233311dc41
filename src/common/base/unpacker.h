#pragma once

#include "base/file.h"

struct gzFile_s;

namespace harborline {

// Reads the rest of a file, and unpacks it if gzip has packed it. Every failure throws Error.
class Unpacker {
 public:
  explicit Unpacker(const InputFile& file);

  // Waits until it has filled the space or the file has ended, so it does not suit a live pipe.
  std::size_t read_some(std::span<char> into);
  bool is_packed();

 private:
  std::string name_;
  std::unique_ptr<gzFile_s, int (*)(gzFile_s*)> stream_;
};

}  // namespace harborline
