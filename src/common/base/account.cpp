#include "base/account.h"

#include <fmt/format.h>

#include <algorithm>
#include <vector>

namespace harborline {
namespace {

constexpr std::size_t kInstancesShown = 8;
constexpr std::size_t kLongestInstance = 80;

}  // namespace

void Account::note(std::string_view cause, std::string_view instance) {
  ++counts_[std::string(cause)][std::string(instance.substr(0, kLongestInstance))];
}

std::string Account::text(std::string_view file) const {
  std::string lines;
  for (const auto& [cause, counts] : counts_) {
    std::vector<std::pair<std::string, std::size_t>> commonest(counts.begin(), counts.end());
    std::ranges::stable_sort(commonest, std::greater(), [](const auto& entry) { return entry.second; });
    commonest.resize(std::min(counts.size(), kInstancesShown));
    std::vector<std::string> shown;
    shown.reserve(commonest.size());
    for (const auto& [instance, count] : commonest)
      shown.push_back(fmt::format("{:?}{}", instance, count > 1 ? fmt::format(" ({})", count) : ""));
    if (counts.size() > shown.size())
      shown.push_back(fmt::format("and {} more", counts.size() - shown.size()));
    lines += fmt::format("{}: {}: {}\n", file, cause, fmt::join(shown, ", "));
  }
  return lines;
}

}  // namespace harborline
