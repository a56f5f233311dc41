#include <gtest/gtest.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>
#include <thread>

#include "base/replace_file.h"
#include "tests/base/error_of.h"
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

TEST(ReplaceFile, AFileInSharedMemoryIsReplacedInOneStep) {
  const std::filesystem::path file = "/dev/shm/harborline-" + std::to_string(getpid());
  std::ofstream(file) << "earlier";
  std::ifstream reader(file);
  replace_file(file, Bytes(3), Readers::kAsBefore);
  std::string read;
  reader >> read;
  EXPECT_EQ(read, "earlier");
  EXPECT_EQ(file_size(file), 3U);
  remove(file);
}

class LinkedFile : public testing::TestWithParam<Readers> {
 protected:
  const ScratchFolder here;
  const ScratchFolder there;
  const std::filesystem::path link = here.path() / "link";
  const std::filesystem::path target = there.path() / "target";
};

TEST_P(LinkedFile, IsWrittenWhereItsLinksLeadWhetherOrNotItExists) {
  std::filesystem::create_symlink("next", link);
  std::filesystem::create_symlink(std::filesystem::relative(target, here.path()), here.path() / "next");
  for (const std::size_t size : {30U, 3U}) {
    replace_file(link, Bytes(size), GetParam());
    EXPECT_TRUE(is_symlink(link) && is_symlink(here.path() / "next"));
    EXPECT_EQ(file_size(target), size);
    EXPECT_EQ(files_in(here) + files_in(there), 3);
  }
}

TEST_P(LinkedFile, IsRefusedIfItsLinkLeadsNowhere) {
  for (const std::filesystem::path& end : {there.path() / "unmounted" / "target", link}) {
    std::filesystem::remove(link);
    std::filesystem::create_symlink(end, link);
    EXPECT_THAT(error_of([&] { replace_file(link, Bytes(3), GetParam()); }),
                testing::HasSubstr("link: can't be"));
    EXPECT_TRUE(is_symlink(link));
  }
}

INSTANTIATE_TEST_SUITE_P(ReplaceFile, LinkedFile,
                         testing::Values(Readers::kOwner, Readers::kAll, Readers::kAsBefore));

TEST(ReplaceFile, DataTakesNoPipesPlace) {
  const ScratchFolder folder;
  const std::filesystem::path pipe = folder.path() / "pipe";
  ASSERT_EQ(mkfifo(pipe.c_str(), 0600), 0);
  EXPECT_THAT(error_of([&] { replace_file(pipe, Bytes(3), Readers::kOwner); }),
              testing::HasSubstr("not a plain file"));
  EXPECT_TRUE(is_fifo(pipe));
}

TEST(ReplaceFile, DataLeavesASnapshotOfHardLinksAsItWas) {
  const ScratchFolder folder;
  replace_file(folder.path() / "backup", Bytes(3), Readers::kOwner);
  create_hard_link(folder.path() / "backup", folder.path() / "yesterday");
  replace_file(folder.path() / "backup", Bytes(5), Readers::kOwner);
  EXPECT_EQ(file_size(folder.path() / "backup"), 5U);
  EXPECT_EQ(file_size(folder.path() / "yesterday"), 3U);
}

TEST(ReplaceFile, RootFollowsAnotherUsersLinkOnlyToThatUsersFolder) {
  if (geteuid() != 0) GTEST_SKIP() << "only root can give a link away";
  constexpr uid_t kUser = 4242;
  const ScratchFolder folder;
  const std::filesystem::path link = folder.path() / "cluster";
  std::filesystem::create_symlink("target", link);
  ASSERT_EQ(lchown(link.c_str(), kUser, kUser), 0);
  EXPECT_THAT(error_of([&] { replace_file(link, Bytes(3), Readers::kAll); }),
              testing::HasSubstr("another user's"));
  ASSERT_EQ(chown(folder.path().c_str(), kUser, kUser), 0);
  replace_file(link, Bytes(3), Readers::kAll);
  EXPECT_EQ(file_size(folder.path() / "target"), 3U);
}

}  // namespace
}  // namespace harborline
