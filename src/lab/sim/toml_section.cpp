#include "sim/toml_section.h"

#include <absl/strings/match.h>

namespace harborline::sim {
namespace {

bool same_word(std::string_view one, std::string_view other) {
  return absl::EqualsIgnoreCase({one.data(), one.size()}, {other.data(), other.size()});
}

}  // namespace

void TomlSection::flag(std::string_view key, bool& value) {
  const toml::node* node = find(key);
  if (node && !node->is_boolean()) refuse(*node, fmt::format("{} must be true or false", key));
  if (node) value = node->value_or(false);
}

void TomlSection::text(std::string_view key, std::string& value) {
  if (const toml::node* node = find(key)) value = as_text(*node, key);
}

std::vector<std::string> TomlSection::texts(std::string_view key) {
  std::vector<std::string> values;
  for (const toml::node* node : items_of(find(key))) values.push_back(as_text(*node, key));
  return values;
}

const toml::node* TomlSection::find(std::string_view key) {
  known_.push_back(key);
  const toml::node* found = nullptr;
  for (const auto& [name, node] : table_) {
    if (!same_word(name.str(), key)) continue;
    if (found) refuse(node, fmt::format("{} is given twice", key));
    found = &node;
  }
  read_.insert(found);
  return found;
}

// A lone value stands for a list of one.
std::vector<const toml::node*> TomlSection::items_of(const toml::node* node) {
  if (!node) return {};
  if (!node->is_array()) return {node};
  std::vector<const toml::node*> nodes;
  for (const toml::node& item : *node->as_array()) nodes.push_back(&item);
  return nodes;
}

void TomlSection::refuse_unread() const {
  for (const auto& [name, node] : table_) {
    if (read_.contains(&node)) continue;
    refuse(node, fmt::format("unknown key \"{}\": expected one of {}", name.str(), fmt::join(known_, ", ")));
  }
}

std::size_t TomlSection::index_among(const toml::node& node, std::string_view key,
                                     std::span<const std::string_view> names) {
  const std::string given = as_text(node, key);
  const auto found =
      std::ranges::find_if(names, [&](std::string_view name) { return same_word(name, given); });
  if (found == names.end()) refuse(node, fmt::format("{} must be one of {}", key, fmt::join(names, ", ")));
  return found - names.begin();
}

const toml::table& TomlSection::as_table(const toml::node& node, std::string_view key) {
  if (!node.is_table()) refuse(node, fmt::format("{} must be a table", key));
  return *node.as_table();
}

std::string TomlSection::as_text(const toml::node& node, std::string_view key) {
  if (!node.is_string()) refuse(node, fmt::format("{} must be text in quotes", key));
  return node.as_string()->get();
}

void TomlSection::refuse(const toml::node& node, std::string_view cause) {
  const toml::source_region& source = node.source();
  throw Error("{}:{}: {}", source.path ? *source.path : "the scenario", source.begin.line, cause);
}

}  // namespace harborline::sim
