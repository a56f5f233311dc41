#include "settings/toml_section.h"

#include <absl/strings/match.h>
#include <unistd.h>

namespace harborline {
namespace {

bool same_word(std::string_view one, std::string_view other) {
  return absl::EqualsIgnoreCase({one.data(), one.size()}, {other.data(), other.size()});
}

}  // namespace

toml::table parse_toml(std::string_view text, const std::string& source) {
  try {
    return toml::parse(text, source);
  } catch (const toml::parse_error& error) {
    throw Error("{}:{}: {}", source, error.source().begin.line, error.description());
  }
}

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

void TomlSection::file(std::string_view key, std::filesystem::path& value) {
  if (const toml::node* node = find(key)) value = as_file(*node, key);
}

std::vector<std::filesystem::path> TomlSection::files(std::string_view key) {
  std::vector<std::filesystem::path> values;
  for (const toml::node* node : items_of(find(key))) values.push_back(as_file(*node, key));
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
  require(missing_.empty(), fmt::format("{} is missing", missing_));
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

std::filesystem::path TomlSection::as_file(const toml::node& node, std::string_view key) {
  const auto& source = node.source().path;
  auto path = std::filesystem::path(source ? *source : "").parent_path() / as_text(node, key);
  if (access(path.c_str(), R_OK) != 0)
    refuse(node, fmt::format("{}: {}: {}", key, path.string(), std::strerror(errno)));
  return path;
}

void TomlSection::refuse(const toml::node& node, std::string_view cause) {
  const toml::source_region& source = node.source();
  throw Error("{}:{}: {}", source.path ? *source.path : "the file", source.begin.line, cause);
}

}  // namespace harborline
