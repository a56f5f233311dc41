// The two lists that operators type or export: nodes and vehicles.
#include <gmock/gmock.h>

#include <fstream>

#include "admin/fleet_list.h"
#include "admin/nodes_file.h"
#include "base/error.h"
#include "tests/cluster/sample.h"

namespace harborline::admin {
namespace {

using testing::HasSubstr;

// What the text enrols, or why it can't.
std::string fleet_in(std::string_view text) try {
  std::string summary;
  for (const Application& vehicle : parse_fleet_list(text, "f").vehicles) {
    const cluster::Enrolment enrolment = vehicle.applied_to({});
    summary += fmt::format("{}|{}|{} ", enrolment.name, enrolment.group, enrolment.profile.min_range_m);
  }
  return summary;
} catch (const Error& error) {
  return error.what();
}

std::string nodes_in(std::string_view text) try {
  const cluster::ScratchFolder scratch;
  std::ofstream(scratch.path() / "f") << text;
  std::string summary;
  for (const cluster::Node& node : read_nodes_file(scratch.path() / "f"))
    summary += fmt::format("{}|{}|{}|{} ", node.name, node.host, node.endpoint.port, node.metrics_port);
  return summary;
} catch (const Error& error) {
  return error.what();
}

TEST(FleetList, ATitleThatLooksLikeAHeadingIsNotTakenForTheHeader) {
  for (const std::string title : {"Name:,Spring pilot,\n,,\n", "Vehicle\n", "Spring pilot,Name\n\n",
                                  "Name:,Spring pilot\nDate:,1 May\nVehicle:,all\n"}) {
    EXPECT_EQ(fleet_in(title + "name,group,station\nbus,Nord,vehicle\nvehicle,Nord,\n"),
              "bus|Nord|0 vehicle|Nord|0 ")
        << title;
  }
  EXPECT_EQ(fleet_in("Name:,Spring pilot\nname,type\nbus,vehicle\n"), "bus||0 ");
}

TEST(FleetList, AWordForNothingIsNoGroup) {
  EXPECT_EQ(fleet_in("name,group\na,-\nb,N/A\nc,#n/a\nd,(None)\ne,?\nf,Nord-1\ng,\u5317\nh,0\n"),
            "a||0 b||0 c||0 d||0 e||0 f|Nord-1|0 g|\u5317|0 h|0|0 ");
}

TEST(FleetList, NoVehiclesRowIsTakenForTheHeader) {
  EXPECT_EQ(fleet_in("Name:,Type:\npole,roadside\nvan,vehicle\nbus,bus\n"), "pole||0 van||0 bus||0 ");
  EXPECT_EQ(fleet_in("name,group,notes\nbus,Nord,\"spare, vehicle, group\"\n"), "bus|Nord|0 ");
}

TEST(FleetList, ATitleDoesNotStandInForAHeaderWithNoNames) {
  for (const char* text :
       {"Name:,Spring pilot,\nplate,group,make\nbus,Nord,x\n", "Name:,Spring pilot\nplate,notes\nbus,\n",
        "Vehicle\nplate,group,make\nbus,Nord,x\n"})
    EXPECT_THAT(fleet_in(text), HasSubstr("no row has a column headed")) << text;
}

TEST(FleetList, TwoRowsThatCouldEachBeTheHeaderAreRefused) {
  for (const char* text : {"name\nvan\nname,group\nbus,Nord\n", "name,make\nvan,x\ngroup,name\nNord,bus\n",
                           "Name,Spring pilot\n\nname,notes\nbus,\n"})
    EXPECT_THAT(fleet_in(text), HasSubstr("f:3: this row and line 1 both look like the header")) << text;
}

TEST(FleetList, ReadsTheSameHoweverItWasSaved) {
  for (const char* text : {
           "name,group,min_range_m\n007,Nord,62.5\nbüs,,\n",
           "\xEF\xBB\xBFName;Group;Min range (m)\r\n007;Nord;62,5\r\n;;\r\nbüs;;\r\n\r\n",
           "GROUP\tnotes\tMIN_RANGE_M\tVehicle\rNord\t\"two\rlines\"\t62.5\t007\r\t\t\tbüs",
           "5\" wheels\n\n\"name\", \"group\", \"min_range_m\",\n\"007\", \"Nord\", \"62.5\",\n büs \n",
           "```csv\nname,group,min_range_m\n007,Nord,62.5\nbüs,,\n```\nThat's the \"fleet\".\n",
           "name,group,min_range_m\n007,Nord,62.5\nSubtotal,,62.5\nbüs,,\nTOTAL:,,n/a\n",
           "group,name,min_range_m\nNord,007,62.5\n,büs,\nGrand total,,62.5\n",
       }) {
    EXPECT_EQ(fleet_in(text), "007|Nord|62.5 büs||0 ") << text;
  }
}

TEST(FleetList, AVehicleOrGroupMayBeNamedMuchLikeATotal) {
  EXPECT_EQ(fleet_in("group,name\nTotal,tanker\n,total-7\n"), "tanker|Total|0 total-7||0 ");
}

TEST(FleetList, ReadsTheSensorsColumnsAsASpreadsheetSavesThem) {
  const FleetList list =
      parse_fleet_list("Name,Make,Station,Thinned\na,Acme,Roadside,TRUE\nb,,,\nc,,,no\n", "f");
  EXPECT_EQ(list.vehicles.at(0).applied_to({}),
            (cluster::Enrolment{"a", "", "Acme", Station::kRoadside, true}));
  EXPECT_EQ(list.vehicles.at(1).applied_to({}), cluster::Enrolment{"b"});
  EXPECT_EQ(list.vehicles.at(2).thinned, false);
}

TEST(FleetList, NamesTheLineAndCauseOfAFault) {
  const std::vector<std::pair<const char*, const char*>> cases{
      {"name,min_range_m\n\na,far\n", "f:3: min_range_m is \"far\""},
      {"name,min_range_m\na,nan\n", "f:2: min_range_m is nan"},
      {"name,min_range_m\na,62,5\n", "f:2: the row has 3 cells"},
      {"name,note\na,\"x\ny\"\na,\n", "f:4: \"a\" is listed twice"},
      {"name\nb\u00FCs\nbu\u0308s\n", "is listed twice"},
      {"name,group\n,Nord\n", "f:2: the vehicle has no name"},
      {"name,station\na,pole\n", "f:2: station is \"pole\""},
      {"name,thinned\na,often\n", "f:2: thinned is \"often\""},
      {"name\na\n\"b\nc\n", "f:3: a quote is never closed"},
      {"name\nb\xFCs\n", "f:2: the name is not UTF-8"},
      {"name,vehicle\na,b\n", "f:1: the columns"},
      {"a,Nord\nb,Nord\n", "no row has a column headed"},
      {"name\n", "it lists no vehicle"},
  };
  for (const auto& [text, message] : cases) EXPECT_THAT(fleet_in(text), HasSubstr(message));
}

TEST(NodesFile, TakesEachFormOfAddress) {
  EXPECT_EQ(
      nodes_in("\xEF\xBB\xBF# cabinets\r\nquay Quay.example\r\n\r\nbridge, 10.0.0.2:7500, 9100 # new\r\n"
               "[fd00::3]:7401\nfd00::4"),
      "quay|quay.example|7400|8400 bridge|10.0.0.2|7500|9100 n2|fd00::3|7401|8401 n3|fd00::4|7400|8400 ");
}

TEST(NodesFile, TakesASpreadsheetsHeaderAndSeparators) {
  EXPECT_EQ(nodes_in("\"Name\";\"Address\";\"Metrics port\"\r\"quay\";\"10.0.0.1\";9100\rbridge;10.0.0.2;\r"),
            "quay|10.0.0.1|7400|9100 bridge|10.0.0.2|7400|8400 ");
}

TEST(NodesFile, AHeaderSaysWhichColumnIsWhich) {
  const char* const quay = "quay|10.0.0.1|7500|9100 ";
  EXPECT_EQ(
      nodes_in("Cabinets\n\nmetrics_port,Site,IP address,Node\n9100,\"Pier 1, east\",10.0.0.1:7500,quay"),
      quay);
  EXPECT_EQ(nodes_in("cabinet\thost\tmetrics\nquay\t10.0.0.1:7500\t9100\n"), quay);
  EXPECT_EQ(nodes_in("name,host,port\nquay,10.0.0.1,7500\n"), "quay|10.0.0.1|7500|8500 ");
  EXPECT_EQ(nodes_in("host name\n10.0.0.1 quay\n"), "quay|10.0.0.1|7400|8400 ");
  EXPECT_EQ(nodes_in("host\n10.0.0.1\n"), "n0|10.0.0.1|7400|8400 ");
  EXPECT_EQ(nodes_in("a h\nb host\n"), "a|h|7400|8400 b|host|7400|8400 ");
}

TEST(NodesFile, KeepsItsZonesWhateverPartsTheCells) {
  const ScratchFolder scratch;
  for (const char* text : {"name\taddress\tport\tmetrics port\tzone\nquay\th\t7500\t8500\tnorth\n",
                           "name\taddress\tport\tmetrics port\tzone\nquay\th\t7500\t\tnorth\n",
                           "name\tsite of it\taddress\tzone\nquay\tPier 1\th:7500\tnorth\n",
                           "name\taddress\tzone\nquay\t\th:7500\t\tnorth\n",
                           "node name\t\tIP address\t\tfailure domain\nquay\th:7500\tnorth\n",
                           "name address port metrics port zone\nquay h 7500 8500 north\n"}) {
    std::ofstream(scratch.path() / "f") << text;
    const cluster::Node node = read_nodes_file(scratch.path() / "f").front();
    EXPECT_EQ(fmt::format("{} {} {} {}", node.name, node.host, node.metrics_port, node.zone),
              "quay h 8500 north")
        << text;
  }
}

TEST(NodesFile, NamesTheLineAndCauseOfAFault) {
  const std::vector<std::pair<const char*, const char*>> cases{
      {"a h1\n\na h2\n", "f:3: there is a node named a"},
      {"a h\nb h\n", "f:2: a and b would both use port 7400"},
      {"a h:70000\n", "f:1: \"70000\" is not a port"},
      {"10.0.0.1 7400\n", "f:1: \"7400\" is not a host"},
      {"../a h\n", "f:1: \"../a\" can't be a name"},
      {"name,host\na,h,9100\n", "f:2: expected up to 2 columns"},
      {"# none\n", "it lists no node"},
  };
  for (const auto& [text, message] : cases) EXPECT_THAT(nodes_in(text), HasSubstr(message));
}

}  // namespace
}  // namespace harborline::admin
