#include "base/whole_output.h"

#include <sys/stat.h>
#include <unistd.h>

#include <tuple>

#include "base/file.h"
#include "base/replace_file.h"

namespace harborline {

void write_whole_output(const std::filesystem::path& path, std::string_view text) {
  std::error_code ignored;
  const std::filesystem::path target = std::filesystem::canonical(path, ignored);
  struct stat old {};
  if (path != "-" && stat(target.c_str(), &old) == 0 && S_ISREG(old.st_mode) && old.st_size > 0 &&
      access(target.c_str(), W_OK) == 0) {
    replace_file(target, Bytes(text.begin(), text.end()), Readers::kOwner);
    // Not every user may give a file away, and not every file system has modes.
    std::ignore = chown(target.c_str(), old.st_uid, old.st_gid);
    std::ignore = chmod(target.c_str(), old.st_mode & ACCESSPERMS);
    return;
  }
  OutputFile file(path);
  file.write(text);
  file.flush();
}

}  // namespace harborline
