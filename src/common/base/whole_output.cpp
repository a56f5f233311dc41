#include "base/whole_output.h"

#include <sys/mman.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>

#include "base/error.h"
#include "base/file.h"
#include "base/replace_file.h"

namespace harborline {
namespace {

[[noreturn]] void fail_to_gather() { throw Error("a temporary file: {}", std::strerror(errno)); }

}  // namespace

void require_writable(const std::filesystem::path& output) {
  if (output == "-") return;
  if (std::filesystem::is_directory(output)) throw Error("{}: {}", output.string(), std::strerror(EISDIR));
  const auto changed =
      std::filesystem::exists(output) ? output : std::filesystem::absolute(output).parent_path();
  if (access(changed.c_str(), W_OK) != 0) throw Error("{}: {}", output.string(), std::strerror(errno));
}

bool has_content(const std::filesystem::path& output) {
  std::error_code none;
  return output != "-" && std::filesystem::is_regular_file(output, none) &&
         !std::filesystem::is_empty(output, none);
}

void write_whole_output(const std::filesystem::path& path, std::string_view text) {
  if (path != "-")
    return replace_file(path, {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()},
                        Readers::kAsBefore);
  OutputFile standard(path);
  standard.write(text);
  standard.finish();
}

LongText::LongText() : file_(std::tmpfile(), [](std::FILE* file) { return std::fclose(file); }) {
  if (!file_) fail_to_gather();
}

void LongText::add(std::string_view text) {
  if (std::fwrite(text.data(), 1, text.size(), file_.get()) != text.size()) fail_to_gather();
  size_ += text.size();
}

void LongText::write_whole(const std::filesystem::path& path) {
  if (size_ == 0) return write_whole_output(path, {});
  if (std::fflush(file_.get()) != 0) fail_to_gather();
  void* mapped = mmap(nullptr, size_, PROT_READ, MAP_SHARED, fileno(file_.get()), 0);
  if (mapped == MAP_FAILED) fail_to_gather();
  const std::shared_ptr<void> text(mapped, [this](void* start) { munmap(start, size_); });
  write_whole_output(path, {static_cast<const char*>(text.get()), size_});
}

}  // namespace harborline
