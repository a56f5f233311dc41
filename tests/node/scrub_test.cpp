#include <gtest/gtest.h>

#include "base/file.h"
#include "node/store.h"
#include "tests/base/scratch_folder.h"

namespace harborline::node {
namespace {

constexpr std::string_view kSecret = "where the car was on Tuesday";
constexpr Key kParked{Table::kParked, 7};
constexpr Key kCounter{Table::kDossier, 8};

void put(Store& store, const Key& key, std::string_view value) {
  const auto changes = std::make_shared<Changes>(Changes{{key, Bytes(value.begin(), value.end())}});
  store.commit({{{.header = {1}, .changes = changes}}});
}

bool any_file_has(const std::filesystem::path& folder, std::string_view bytes) {
  return std::ranges::any_of(files_named(folder, ""), [&](const std::filesystem::path& file) {
    return InputFile(file).read_all(INT32_MAX).find(bytes) != std::string::npos;
  });
}

TEST(Scrub, LeavesNoOldRowOrEntryAndLosesNothingWhereverItIsCutShort) {
  for (int steps = 0, taken = 0; taken == steps; ++steps, ++taken) {
    const ScratchFolder folder;
    std::optional<Store> store(std::in_place, folder.path(), wire::PublicKey{});
    put(*store, kParked, kSecret);
    const std::string old_entry =
        InputFile(folder.path() / "log.0").read_all(INT32_MAX).substr(kPageBytes, kSecret.size());
    store->tidy();
    put(*store, kParked, "nowhere");
    ASSERT_TRUE(any_file_has(folder.path(), kSecret));

    store->begin_scrub();
    for (taken = 0; taken < steps && store->is_scrubbing(); ++taken) {
      put(*store, kCounter, std::string(taken + 1, 'x'));
      store->tidy();
    }
    if (taken < steps) {
      EXPECT_FALSE(any_file_has(folder.path(), kSecret));
      EXPECT_FALSE(any_file_has(folder.path(), old_entry));
    }
    store.reset();
    store.emplace(folder.path(), wire::PublicKey{});
    EXPECT_EQ(std::ssize(store->take_replicas().at(0).state[kCounter]), taken);
    EXPECT_EQ(store->read({{}, kParked}).at(0).value.value_or(Bytes{}).size(), 7U);
  }
}

}  // namespace
}  // namespace harborline::node
