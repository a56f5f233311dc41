#pragma once

#include <gtest/gtest.h>

#include <cstdlib>
#include <filesystem>

namespace harborline {

// A new folder, removed with all that it holds at the end of its scope.
class ScratchFolder {
 public:
  ScratchFolder() {
    std::string name = testing::TempDir() + "harborline-XXXXXX";
    path_ = mkdtemp(name.data());
  }
  ~ScratchFolder() { std::filesystem::remove_all(path_); }

  const std::filesystem::path& path() const { return path_; }

 private:
  std::filesystem::path path_;
};

}  // namespace harborline
