#include "wire/key_file.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include <fstream>

#include "base/file.h"
#include "tests/wire/samples.h"

namespace harborline::wire {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class KeyFile : public testing::Test {
 protected:
  KeyFile() { write_credentials(path_, credentials_); }
  ~KeyFile() override { std::filesystem::remove(path_); }

  std::string text() { return InputFile(path_).read_all(1 << 20); }
  void rewrite(const std::string& text) { std::ofstream(path_) << text; }

  const Credentials credentials_ = samples::credentials("v1");
  const std::filesystem::path path_ = testing::TempDir() + fmt::format("key-{}", random_number());
};

TEST_F(KeyFile, IsReadableByItsOwnerAlone) {
  using enum std::filesystem::perms;
  EXPECT_EQ(std::filesystem::status(path_).permissions(), owner_read | owner_write);
}

TEST_F(KeyFile, SurvivesAnEditorsLineEndingsAndByteOrderMark) {
  rewrite("\xEF\xBB\xBF" + absl::StrReplaceAll(text(), {{"\n", "\r\n\r\n"}}));
  EXPECT_EQ(encode(read_credentials(path_)), encode(credentials_));
}

TEST_F(KeyFile, DamageIsNamed) {
  std::string damaged = text();
  damaged[40] = damaged[40] == 'A' ? 'B' : 'A';
  rewrite(damaged);
  EXPECT_THAT([&] { read_credentials(path_); }, ThrowsMessage<Error>(HasSubstr("damaged")));
}

TEST_F(KeyFile, AnotherKindOfKeyIsNamed) {
  EXPECT_THAT([&] { read_key_file<SecretKey>(path_, "node"); },
              ThrowsMessage<Error>(HasSubstr("harborline-node-1")));
}

}  // namespace
}  // namespace harborline::wire
