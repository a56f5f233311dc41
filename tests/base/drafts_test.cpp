#include <gtest/gtest.h>

#include <fstream>
#include <thread>

#include "base/replace_file.h"
#include "tests/base/scratch_folder.h"

namespace harborline {
namespace {

std::ptrdiff_t files_in(const ScratchFolder& folder) {
  return std::ranges::distance(std::filesystem::directory_iterator(folder.path()));
}

TEST(ReplaceFile, RemovesTheDraftThatACrashLeft) {
  const ScratchFolder folder;
  const std::filesystem::path file = folder.path() / "cluster";
  std::ofstream(file.string() + ".harborline-draft") << "a longer text, with an erased name";
  replace_file(file, Bytes(3), Readers::kOwner);
  EXPECT_EQ(files_in(folder), 1);
  EXPECT_EQ(file_size(file), 3U);
}

TEST(ReplaceFile, WritersOfOneFileTakeTurns) {
  const ScratchFolder folder;
  const std::filesystem::path file = folder.path() / "cluster";
  const auto write = [&] {
    for (int count = 0; count < 50; ++count) {
      replace_file(file, Bytes(100'000), Readers::kAll);
      EXPECT_EQ(file_size(file), 100'000U);
    }
  };
  std::array writers{std::thread(write), std::thread(write), std::thread(write)};
  for (std::thread& writer : writers) writer.join();
  EXPECT_EQ(files_in(folder), 1);
}

}  // namespace
}  // namespace harborline
