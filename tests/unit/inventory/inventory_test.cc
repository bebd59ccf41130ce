#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "cli/inventory/csv_inventory.h"
#include "cli/inventory/field_text.h"
#include "cli/inventory/inventory_file.h"
#include "cli/inventory/toml_inventory.h"
#include "core/state/validation.h"

namespace qfence {
namespace {

using testing::HasSubstr;

Result<std::string> load_file(const std::string& path) { return "<" + path + "/>"; }

std::string describe_result(const Result<Inventory>& inventory) {
  return inventory ? dump_json(convert_inventory_to_json(*inventory)) : inventory.error().message;
}

std::string parse_csv(std::string_view text) {
  return describe_result(parse_csv_inventory(text, "f", load_file));
}

TEST(CsvInventoryTest, ReadsSpreadsheetDialectsAlike) {
  const std::string expected =
      R"({"vms":[{"name":"007","memory_mib":32768,"vcpus":8,"ha":false}],"rules":[]})";
  for (const char* text :
       {"name,memory_mib,vcpus,ha\n007,32768,8,false",
        "sep=;\r\nName;Memory (MiB);vCPUs;HA\r\n007;32 768,00;8;No\r\n;;;\r\n",
        "Fleet,,\r\rha,vcpus,owner,name,memory_mib\rFALSE, 8.0 ,\"a,\nb\",007,\"32,768\"\r",
        "ticket\tname\tmemory_mib\tvcpus\tha\t\n# comment\n#12\t007\t32768\t8\t0\t\n"}) {
    EXPECT_EQ(parse_csv(text), expected) << text;
  }
}

TEST(CsvInventoryTest, DefinitionsFailIfTwoVmsWriteOneDisk) {
  const auto describe_definitions = [](const std::string& disk_content) {
    const auto load_xml = [&](const std::string&) -> Result<std::string> {
      return "<domain><devices><disk><source file='/a'/>" + disk_content +
             "</disk></devices></domain>";
    };
    const Status status =
        parse_csv_inventory("name,memory_mib,vcpus,libvirt_xml_file\na,1,1,x\nb,1,1,x", "f",
                            load_xml)
            .and_then([](const Inventory& inventory) { return inventory.definition_status; });
    return status ? "valid" : status.error().message;
  };
  EXPECT_THAT(describe_definitions(""), HasSubstr("f:3: VM b: disk /a is also writable by VM a"));
  EXPECT_EQ(describe_definitions("<shareable/>"), "valid");
}

// Each VM has five lines and 1 KiB, so the file is parsed in several parts.
std::string make_large_toml(std::string_view xml_suffix = "") {
  std::string text;
  for (int index = 0; index < 3000; ++index) {
    text += fmt::format(
        "[[vms]]\nname = 'vm-{}'\nmemory_mib = 1\nvcpus = 1\n"
        "libvirt_xml = '''<domain><title>{:1000}{}</title></domain>'''\n",
        index, index, xml_suffix);
  }
  return text;
}

TEST(TomlInventoryTest, LargeFileKeepsItsOrderAndItsLineNumbers) {
  const std::string text = make_large_toml();
  const Inventory inventory = parse_toml_inventory(text, "f", load_file).value();
  ASSERT_EQ(inventory.vms.size(), 3000U);
  for (std::size_t index = 0; index < inventory.vms.size(); ++index) {
    ASSERT_EQ(inventory.vms[index].name(), fmt::format("vm-{}", index));
    ASSERT_EQ(inventory.vm_lines[index], 5 * index + 1);
  }
  for (const char* last_line : {"priority = 'high'\n", "priority = = 1\n"}) {
    EXPECT_THAT(describe_result(parse_toml_inventory(text + last_line, "f", load_file)),
                HasSubstr("f:15001: "));
  }
}

TEST(TomlInventoryTest, HeaderInsideAStringDoesNotSplitALargeFile) {
  const Inventory inventory =
      parse_toml_inventory(make_large_toml("\n[[vms]]\n"), "f", load_file).value();
  ASSERT_EQ(inventory.vms.size(), 3000U);
  EXPECT_EQ(inventory.vm_lines.back(), 7 * 2999 + 1U);
  EXPECT_THAT(inventory.vms.back().libvirt_xml(), HasSubstr("2999\n[[vms]]\n</title>"));
}

TEST(JsonOutputTest, EqualsThatOfTheLibrary) {
  Json document = Json::parse(R"({"a\n": [1, -1, 0.5, true, false, null, {}, []]})");
  for (int code = 0; code < 256; ++code) {
    document["texts"].push_back(fmt::format("a\"\n\\{0}b{0}", static_cast<char>(code)));
  }
  document["texts"].push_back("\u00e9\n");
  EXPECT_EQ(dump_json(document), document.dump(-1, ' ', false, Json::error_handler_t::replace));
}

TEST(CsvInventoryTest, NamesEveryBadRowByItsLine) {
  const std::string message = parse_csv(
      "name,memory_mib,vcpus,notes\na,1,1,\"two\nlines\"\n\nb,x,\na,1,1\nc,1,1,d,e\nTotal,3,3\n\"d,"
      "1,1\n");
  for (const char* expected : {"f has 6 errors", "f:5: memory_mib 'x'", "f:5: vcpus is empty",
                               "f:6: VM a is already defined on line 2", "f:7: the row has 5 cells",
                               "f:8: 'Total'", "f:9: unbalanced"}) {
    EXPECT_THAT(message, HasSubstr(expected));
  }
}

TEST(CsvInventoryTest, RefusesHeadersThatWouldLoseData) {
  EXPECT_THAT(parse_csv("name,memory_pib,vcpus\n"), testing::EndsWith("memory_mib is missing"));
  EXPECT_THAT(parse_csv("name,memory_mib,vcpus,vCPUs\n"), HasSubstr("vcpus is repeated"));
  EXPECT_THAT(parse_csv("name,memory_mib,vcpus,priorty\n"), HasSubstr("resembles priority"));
  EXPECT_THAT(parse_csv("a,1,1\nname,memory_mib,vcpus\n"),
              HasSubstr("f:1: this row is above the header"));
}

TEST(CsvInventoryTest, ConvertsEveryUnitOfMemory) {
  for (const char* text :
       {"name,vcpus,memory_gib\na,1,1.5", "name;vcpus;RAM (GB)\na;1;1,5",
        "name,vcpus,Memory\na,1,1536 MB", "name,vcpus,memory_mib\na,1,1.5G",
        "name,vcpus,Memory KiB\na,1,1572864", "name,NumCpu,MemoryGB,MemoryMB\na,1,2,1536"}) {
    EXPECT_THAT(parse_csv(text), HasSubstr(R"("memory_mib":1536,)")) << text;
  }
  EXPECT_THAT(parse_csv("name,vcpus,Memory\na,1,8"), HasSubstr("has no unit"));
  for (const char* text : {"name;vcpus;MemoryGB\na;1;1.024", "name,vcpus,MemoryGB\na,1,\"1,024\"",
                           "name,vcpus,memory_mib\na,1,2.048", "name,vcpus,MemoryGB\na,1,-1"}) {
    EXPECT_THAT(parse_csv(text), HasSubstr("expected a size")) << text;
  }
}

TEST(CsvInventoryTest, ReadsTheExportsOfOtherManagers) {
  const std::string expected =
      R"({"vms":[{"name":"app","memory_mib":8192,"vcpus":2,"enabled":true},)"
      R"({"name":"old","memory_mib":512,"vcpus":1,"enabled":false}],"rules":[]})";
  for (const char* text :
       {"#TYPE "
        "Selected.VirtualMachine\nName,PowerState,NumCpu,MemoryGB\napp,PoweredOn,2,8\nold,"
        "PoweredOff,1,0.5",
        "Name,Status,VCPUs,Memory (MB),Disk (GB)\napp,Active,2.00,8192,40\nold,Offline,1.00,512,40",
        "VM,Powerstate,Template,CPUs,Memory\napp,poweredOn,False,2,8192\nold,suspended,False,1,"
        "512\ngold,poweredOff,True,1,512"}) {
    EXPECT_EQ(parse_csv(text), expected) << text;
  }
  const Inventory inventory =
      parse_csv_inventory(
          "VM,Powerstate,Template,CPUs,Memory,HA Restart Priority\na,poweredOn,False,1,1,high\n"
          "b,poweredOn,False,1,1,disabled\ngold,poweredOff,True,1,1,low",
          "f", load_file)
          .value();
  EXPECT_EQ(inventory.vms.at(0).priority(), 750U);
  EXPECT_TRUE(inventory.vms.at(1).has_ha() && !inventory.vms.at(1).ha());
  EXPECT_THAT(inventory.warnings, testing::ElementsAre("f:4: the template gold is skipped"));
}

TEST(CsvInventoryTest, RefusesAnUnknownPowerStateAndIgnoresAnUnrelatedStatus) {
  EXPECT_THAT(parse_csv("Name,PowerState,NumCpu,MemoryGB\na,PoweredOff.,1,1"),
              HasSubstr("unknown power state"));
  EXPECT_EQ(parse_csv("name,memory_mib,vcpus,status\na,1,1,planned"),
            parse_csv("name,memory_mib,vcpus\na,1,1"));
}

TEST(CsvInventoryTest, ExportsNoFormula) {
  cluster_pb::VmSpec vm;
  vm.set_name("a");
  vm.set_libvirt_xml("=1+1");
  EXPECT_FALSE(format_csv_inventory({vm}));
}

TEST(FieldTextTest, RefusesAmbiguousNumbers) {
  for (const char* text : {"", "2.048", "2,048", "1.000", "1.5", "-1", "1e3", "4G", "1 2",
                           "1024 512", ".0", "18446744073709551616"}) {
    EXPECT_FALSE(parse_whole_number(text)) << text;
  }
}

TEST(TomlInventoryTest, NamesEveryBadKeyByItsLine) {
  const std::string message = describe_result(parse_toml_inventory(
      "[[vms]]\nname = 'a'\nmemory = 1\nvcpus = -1\n[[vm]]\n[[rules]]\nname = 'r'\n", "f",
      load_file));
  for (const char* expected :
       {"f:3: unknown field 'memory'", "f:4: vcpus", "f:5: unexpected 'vm'", "f:6: rule r: kind"}) {
    EXPECT_THAT(message, HasSubstr(expected));
  }
}

TEST(InventoryTest, BothFormatsRoundTripEveryField) {
  Inventory inventory =
      parse_csv_inventory(
          "name,memory_mib,vcpus,enabled,initial_hosts,boot_ms,adopt_host,libvirt_xml_file\n"
          "a,1,1,no,r1;r2,5,h1,domain\nb,2,2\n",
          "f", load_file)
          .value();
  ASSERT_EQ(inventory.vms[0].libvirt_xml(), "<domain/>");
  inventory.vms[0] = fill_vm_defaults(inventory.vms[0]);
  inventory.vms[0].mutable_libvirt_xml()->append("\"'\\,;\t\x7f\u00e9\U0001f600\r\n\n# \n");

  const std::string expected = describe_result(inventory);
  EXPECT_EQ(describe_result(parse_toml_inventory(format_toml_inventory(inventory), "f", load_file)),
            expected);
  EXPECT_EQ(parse_csv(format_csv_inventory(inventory.vms).value()), expected);
}

}  // namespace
}  // namespace qfence
