"""Workbooks whose cells have number formats."""

import zipfile


def write_workbook(path: str, rows: list[list[str | tuple[float, str]]]) -> None:
    """An xlsx file. A cell is text, or a number with its format."""
    formats = sorted({cell[1] for row in rows for cell in row if isinstance(cell, tuple)})
    office, package = "http://schemas.openxmlformats.org/officeDocument/2006", "http://schemas.openxmlformats.org/package/2006"
    main = 'xmlns="http://schemas.openxmlformats.org/spreadsheetml/2006/main"'

    def cell_of(name: str, cell: str | tuple[float, str]) -> str:
        if isinstance(cell, str):
            return f'<c r="{name}" t="inlineStr"><is><t>{cell}</t></is></c>'
        return f'<c r="{name}" s="{formats.index(cell[1]) + 1}"><v>{cell[0]}</v></c>'

    def links(**targets: str) -> str:
        each = "".join(f'<Relationship Id="{kind}" Type="{office}/relationships/{kind}" Target="{to}"/>' for kind, to in targets.items())
        return f'<Relationships xmlns="{package}/relationships">{each}</Relationships>'

    cells = "".join(
        f'<row r="{number}">' + "".join(cell_of(f"{chr(65 + column)}{number}", cell) for column, cell in enumerate(row)) + "</row>"
        for number, row in enumerate(rows, 1))
    codes = "".join(f"<numFmt numFmtId='{164 + index}' formatCode='{code}'/>" for index, code in enumerate(formats))
    styles = "".join(f'<xf numFmtId="{164 + index}" applyNumberFormat="1"/>' for index in range(len(formats)))
    kinds = {"workbook": "sheet.main", "styles": "styles", "worksheets/sheet1": "worksheet"}
    types = "".join(
        f'<Override PartName="/xl/{part}.xml" ContentType="application/vnd.openxmlformats-officedocument.spreadsheetml.{kind}+xml"/>'
        for part, kind in kinds.items())
    parts = {
        "[Content_Types].xml": f'<Types xmlns="{package}/content-types">'
        f'<Default Extension="rels" ContentType="application/vnd.openxmlformats-package.relationships+xml"/>{types}</Types>',
        "_rels/.rels": links(officeDocument="xl/workbook.xml"),
        "xl/_rels/workbook.xml.rels": links(worksheet="worksheets/sheet1.xml", styles="styles.xml"),
        "xl/workbook.xml": f'<workbook {main} xmlns:r="{office}/relationships">'
        '<sheets><sheet name="prices" sheetId="1" r:id="worksheet"/></sheets></workbook>',
        "xl/styles.xml": f'<styleSheet {main}><numFmts>{codes}</numFmts><cellXfs><xf numFmtId="0"/>{styles}</cellXfs></styleSheet>',
        "xl/worksheets/sheet1.xml": f"<worksheet {main}><sheetData>{cells}</sheetData></worksheet>",
    }
    with zipfile.ZipFile(path, "w") as file:
        for name, text in parts.items():
            file.writestr(name, text)
