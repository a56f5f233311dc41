#include <filesystem>

#include "base/file.h"
#include "tests/fuzz/target.h"

// When the last argument is a corpus folder, it gets the seeds.
extern "C" int LLVMFuzzerInitialize(const int* argc, char*** argv) {
  const std::filesystem::path corpus = (*argv)[*argc - 1];
  if (!std::filesystem::is_directory(corpus)) return 0;
  int number = 0;
  for (const harborline::Bytes& seed : harborline::fuzz::seeds())
    harborline::OutputFile(corpus / ("seed-" + std::to_string(number++)))
        .write(std::string(seed.begin(), seed.end()));
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  harborline::fuzz::run({data, size});
  return 0;
}
