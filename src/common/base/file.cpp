#include "base/file.h"

#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstring>

#include "base/error.h"
#include "base/replace_file.h"

namespace harborline {
namespace {

[[noreturn]] void fail(const std::string& name) { throw Error("{}: {}", name, std::strerror(errno)); }

FileHandle open(const std::filesystem::path& path, const char* mode, std::FILE* standard) {
  if (path == "-") return {standard, [](std::FILE*) { return 0; }};
  FileHandle file(std::fopen(path.c_str(), mode), [](std::FILE* opened) { return std::fclose(opened); });
  if (!file) fail(path.string());
  return file;
}

}  // namespace

bool is_one_file(const std::filesystem::path& one, const std::filesystem::path& other) {
  namespace fs = std::filesystem;
  if (one.empty() || other.empty()) return false;
  std::error_code ignored;
  if (fs::exists(one, ignored))
    return fs::is_regular_file(one, ignored) && fs::equivalent(one, other, ignored);
  return fs::absolute(one).lexically_normal() == fs::absolute(other).lexically_normal();
}

void require_apart(const Paths& inputs, const Paths& outputs) {
  for (auto output = outputs.begin(); output != outputs.end(); ++output) {
    const std::filesystem::path written = *output == "-" ? "/dev/stdout" : *output;
    for (const std::filesystem::path& input : inputs) {
      if (is_one_file(written, input == "-" ? "/dev/stdin" : input))
        throw Error("{}: it is also being read, so writing would destroy it. Name another file",
                    written.string());
    }
    if (std::any_of(outputs.begin(), output, [&](const auto& other) { return is_one_file(written, other); }))
      throw Error("{}: it is named for two outputs", written.string());
  }
}

InputFile::InputFile(const std::filesystem::path& path)
    : name_(path == "-" ? "standard input" : path.string()), file_(open(path, "rbe", stdin)) {}

std::size_t InputFile::read_some(std::span<char> into) {
  const ssize_t count = TEMP_FAILURE_RETRY(::read(fileno(file_.get()), into.data(), into.size()));
  if (count < 0) fail(name_);
  return static_cast<std::size_t>(count);
}

bool InputFile::await(std::chrono::microseconds timeout) const {
  pollfd wanted{.fd = fileno(file_.get()), .events = POLLIN};
  const auto timeout_ms = std::chrono::ceil<std::chrono::milliseconds>(timeout).count();
  return TEMP_FAILURE_RETRY(::poll(&wanted, 1, std::max(static_cast<int>(timeout_ms), 0))) != 0;
}

std::string InputFile::read_all(std::size_t max_bytes) {
  return read_to_end([this](std::span<char> into) { return read_some(into); }, name_, max_bytes);
}

std::string read_to_end(const std::function<std::size_t(std::span<char>)>& read_some, std::string_view name,
                        std::size_t max_bytes) {
  std::string text;
  std::array<char, 1 << 16> block{};
  while (const std::size_t count = read_some(block)) {
    text.append(block.data(), count);
    if (text.size() > max_bytes) throw Error("{}: over the limit of {} MiB", name, max_bytes >> 20);
  }
  return text;
}

OutputFile::OutputFile(const std::filesystem::path& path)
    : made_(path == "-" || access(path.c_str(), F_OK) == 0 ? "" : path),
      name_(path == "-" ? "standard output" : path.string()),
      file_(open(path, "wbe", stdout)) {}

void OutputFile::write(std::string_view text) {
  if (!text.empty() && std::fwrite(text.data(), text.size(), 1, file_.get()) != 1) fail(name_);
}

void OutputFile::flush() {
  if (std::fflush(file_.get()) != 0) fail(name_);
}

void OutputFile::finish() {
  flush();
  if (fsync(fileno(file_.get())) != 0 && errno != EINVAL) fail(name_);  // A pipe has nothing to sync.
  if (made_.empty()) return;
  const std::filesystem::path folder = std::filesystem::canonical(made_).parent_path();
  if (access(folder.c_str(), R_OK) == 0) return sync_path(folder);
  if (syncfs(fileno(file_.get())) != 0) fail(name_);  // A folder that only takes files in can't be opened.
}

}  // namespace harborline
