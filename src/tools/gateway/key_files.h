#pragma once

#include <sys/stat.h>

#include "base/error.h"
#include "gateway/config.h"
#include "roster/bindings.h"

namespace harborline::gateway {

// A gateway's key and its bindings, which hold only as a pair.
class KeyFiles {
 public:
  struct Contents {
    roster::GatewayKey key;
    std::shared_ptr<const roster::Bindings> bindings;  // Null if there is no such file.
  };

  explicit KeyFiles(const Config& config) : config_(config) {}

  // Since the last call to `read`.
  bool have_changed() const { return versions() != read_; }

  // Throws Error.
  Contents read() {
    read_ = versions();
    Contents contents{roster::read_gateway_key(config_.key)};
    if (read_.second == Version{}) return contents;
    contents.bindings = std::make_shared<const roster::Bindings>(config_.bindings(), contents.key);
    if (contents.bindings->size() > 0 && config_.roots.empty())
      throw Error("{}: pseudonyms are bound, and no roots are given to check them by",
                  config_.bindings().string());
    return contents;
  }

 private:
  using Version = std::tuple<ino_t, off_t, time_t, long>;

  static Version version_of(const std::filesystem::path& path) {
    struct stat now {};
    if (stat(path.c_str(), &now) != 0) return {};
    return {now.st_ino, now.st_size, now.st_ctim.tv_sec, now.st_ctim.tv_nsec};
  }
  std::pair<Version, Version> versions() const {
    return {version_of(config_.key), version_of(config_.bindings())};
  }

  const Config& config_;
  std::pair<Version, Version> read_;
};

}  // namespace harborline::gateway
